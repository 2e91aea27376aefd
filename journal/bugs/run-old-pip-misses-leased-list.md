# run-old-pip-misses-leased-list

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** pip 22.0 under `python -I` installed a revoked local wheel into a folder elsewhere, with exit 0, if the
  script set its own `PIP_REQUIREMENT` or passed `--isolated`.
- **Cause:** That variable is the only guard of [a pip without its hook](../vetting-what-was-refused.md).
- **Fix:** [The watcher](../watching-descendants.md) notices such a pip, and it is judged like one below `env -i`. A second leased
  file in `PIP_CONSTRAINT` was not tried, since `--isolated` ignores that too.
- **Test:** tests/installers/test_lost_variables.py::test_a_pip_with_neither_hook_nor_leased_list_is_refused_before_it_installs,
  which was not run without the fix. The real pip 22.0 was, before and after.
- **Cost:** A pip with `--isolated` or its own list is stopped until the agent has looked at it, which was not timed. The
  watcher's limits apply: nothing makes pip wait to be noticed, and a `keel setup` shell is not watched.
- **Attempt to break it:** an independent tester ran today's pip without `PIP_PYTHON` under `-I`, also with `--isolated`. Started as `-mpip` it was missed, which is run-interpreter-option-hides-installer. With a list in a pipe it is refused, which is run-old-pip-refuses-piped-list.

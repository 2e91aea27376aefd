# intake-adding-an-ecosystem-drops-feeds-silently

- **Found by:** an independent tester
- **How it showed:** The first command of `docs/maven.md`, on a cluster that had PyPI, dropped PyPI's feed and reserved names without a word. Malware and a stranger's package then installed.
- **Cause:** Each option of `keel up` replaced all of its earlier values, of every ecosystem.
- **Fix:** The options add. Three new ones remove by name, and refuse a name that is not there. `--upstream-names` had the same fault across upstreams. It still replaces the one upstream's list, since
  refusals advise narrowing it so, and the command now prints the names that go.
- **Rejected:** Replacing within one ecosystem. A feed has no ecosystem, and a second `--reserve pypi/...` would still drop the first.
- **Cost:** A feed with a mistyped address stays until it is removed, and stops admissions. That refusal names `--remove-feed`.
- **Test:** `tests/intake/test_changed_options.py`. Two tests that removed an upstream by leaving it out now name it.

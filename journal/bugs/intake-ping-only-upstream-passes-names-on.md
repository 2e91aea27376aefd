# intake-ping-only-upstream-passes-names-on

- **Found by:** work on [intake-proxy-404-passes-name-on](intake-proxy-404-passes-name-on.md), which left this case
- **How it showed:** A new npm upstream with no login answered its ping and gave 404 for everything else. Its names went to the public registry, and a stranger's package was fetched.
- **Cause:** A ping, or Cargo's `config.json`, counted as the word that a registry is empty.
- **Fix:** Only a list of its names does, or for Maven and Go the listing of its folder. An empty registry with no list looks just like one that hides its packages, so that is
  refused too. The earlier fix took this back because such a registry then stopped all new packages for good. The refusal now names `--upstream-names`, which ends it.
- **Cost:** After such an upstream is added, new packages are unavailable until one of its own is fetched, or it has `upstream-names`.
- **Test:** `tests/intake/test_vendors.py::test_a_new_registry_that_answers_only_its_ping_passes_no_name_on`, and the one after it
- **Attempt to break:** An independent tester read the change and saw its test fail without it, and tried no other input.

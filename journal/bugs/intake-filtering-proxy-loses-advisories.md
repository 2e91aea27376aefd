# intake-filtering-proxy-loses-advisories

- **Found by:** an independent tester
- **How it showed:** Behind a named proxy that did not serve `six`, malware with an open-ended record went on installing.
- **Cause:** One witness decided that the upstream was private.
- **Fix:** A project is spared only if it has no file in common with the public one. [Design](../keeping-an-advisory-whole.md).
- **Cost:** Two pages for each such record. Not measured.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_proxy_of_approved_packages_is_not_spared`
- **Attempt to break:** An independent tester found `intake-removed-malware-passes-for-own`, `intake-blocked-namesake-holds-own-package`.

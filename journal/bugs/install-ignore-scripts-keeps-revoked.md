# install-ignore-scripts-keeps-revoked

- **Found by:** an independent tester of `keel install`
- **How it showed:** A revoked wheel stayed, with exit 0, if it was named by path or only needed by another.
- **Cause:** Both were left to a pip that does not run under this option.
- **Fix:** Local archives are judged first. An installed wheel from an address, or an unpinned dependency beside a source tree, refuses the install.
- **Test:** `tests/install/test_unusual_projects.py::test_without_scripts_no_dependency_goes_unjudged` and `::test_without_scripts_no_wheel_from_an_address_stays_unjudged`. Seen to fail on afeeb60.
- **Cost:** With `-e .` and this option, every dependency must be pinned.
- **Attempt to break it:** An independent tester revoked what a local wheel and `-e .` need, and found install-ignore-scripts-keeps-local-packages-dependency.

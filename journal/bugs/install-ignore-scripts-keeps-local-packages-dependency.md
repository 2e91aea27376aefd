# install-ignore-scripts-keeps-local-packages-dependency

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** With `--ignore-scripts`, a revoked, unpinned dependency of a local wheel or of `-e .` stayed, with exit 0.
- **Cause:** pip does not run then, and keel follows no dependency of what it leaves to pip.
- **Fix:** Beside such a requirement or a built sdist, every installed package that no requirement names is judged.
- **Test:** `tests/install/test_unusual_projects.py::test_without_scripts_what_a_local_package_needs_is_judged`. It has no sdist.
- **Cost:** There, a stopped package that nothing needs refuses the install too.
- **Attempt to break it:** An independent tester read the change and ran the case again, which holds. An installed wheel from a folder of links stayed [when only its digest was revoked](install-keeps-linked-wheel-revoked-by-digest.md).

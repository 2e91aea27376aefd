# install-refusal-by-pip-exits-1

- **Found by:** an independent tester.
- **How it showed:** When requirements went to pip, and a constraint, a dependency or another spelling pinned a revoked version, the install printed the refusal but exited 1.
- **Cause:** pip only sees a listing without that version. It counted as the cause only if a pin had the same text. A first fix added that pip took no other file of the project, which missed a pip that had tried one before it met the pin.
- **Fix:** The agent remembers the requirements in the metadata that it serves. A stopped version is the cause if one of those admits it and none of the versions that pip tried. A pin also matches its local builds.
- **Cost:** One search of each served metadata file. Not measured.
- **Test:** tests/intake/test_check_as_install.py::test_pip_failing_for_want_of_a_revoked_version_gives_exit_3
- **Attempt to break:** An independent tester found `install-refusal-without-metadata-files-exits-1`.

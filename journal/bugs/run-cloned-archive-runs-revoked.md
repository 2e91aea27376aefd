# run-cloned-archive-runs-revoked

- **Found by:** an independent tester
- **How it showed:** A script cloned a repository and installed its vendored archive of a version that was revoked by name. Its build code ran.
- **Cause:** Every archive younger than the command counted as built by it.
- **Fix:** It must be younger than the program that reads it, or than an install above that. The gate notes each exec, since a shell's last command keeps the shell's own start time.
- **Cost:** A fork that keeps a stopped name and version is refused if one step packs it and another installs it.
- **Test:** tests/installers/test_failing_closed.py::test_an_archive_that_a_script_has_just_copied_counts_as_its_release
- **Attempt to break:** An independent tester tried it, and it held.

# run-own-wheel-by-find-links-is-refused

- **Found by:** an independent tester, as a regression from the fix of [run-unknown-archive-passes-the-end](run-unknown-archive-passes-the-end.md)
- **How it showed:** A wheel that the command had just built was installed by its name from a folder of links, and keel exited 5 and took it out. A test that wrote a stand-in `.dist-info` got exit 5 too.
- **Cause:** An installed package is tied to its wheel by the hashes in their RECORDs, and this wheel's RECORD stated none. Wheels with hashes were not affected. Any new `INSTALLER` file counted as an install.
- **Fix:** Where a RECORD states no hashes, the files themselves are hashed, in the wheel and where they are installed. A program that keel does not know counts as an installer only if it has written a RECORD too.
- **Tests:** tests/installers/test_unknown_archives.py::test_a_wheel_that_was_just_built_installs_by_its_name, and the next one

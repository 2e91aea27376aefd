# run-link-loop-fails-install

- **Found by:** an independent tester, as a lead
- **How it showed:** With a link in node_modules that led to itself, a valid install exited 1: "could not be judged".
- **Cause:** `DirEntry.is_dir` raises for such a link, and for one that leads through a file.
- **Fix:** Neither counts as a package, since nothing can be loaded through it. Other errors still fail the command.
- **Cost:** None known.
- **Test:** tests/installers/test_failing_closed.py::test_a_link_that_leads_nowhere_fails_no_install
- **Attempt to break:** An independent tester tried it, and it held.

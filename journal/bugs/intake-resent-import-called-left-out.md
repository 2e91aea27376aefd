# intake-resent-import-called-left-out

- **Found by:** an independent tester of the core, by reading; reproduced with `keel import` through a relay that lost one answer
- **How it showed:** A file was saved, the answer was lost, and its version was revoked. The import left it out, as its bytes "have not been uploaded", although `keel log` had its publish. With no revocation the import succeeded. So did a tag that was sent again after such a revocation.
- **Cause:** As in [authority-resent-publish-called-rejected](authority-resent-publish-called-rejected.md), whose fix covered only `keel publish`.
- **Fix:** `Writer.store` says when an earlier attempt got no answer. Each later problem of that batch then says that the file may or may not have been saved.
- **Test:** `tests/stops/test_overtaken_commands.py::test_an_import_that_lost_its_answer_says_that_it_may_have_been_saved`
- **Cost:** The import still exits 1, and lists the file among those left out. A file of that batch which was never saved gets the same words.
- **Attempt to break it:** An independent tester ran `keel import` of four wheels through a relay that lost the answer to the write. With one version revoked meanwhile, it imported three and said of the fourth that it may have been saved.
  With no revocation it imported all four and exited 0. A second import exited 0 in both cases. Intake's other uses of `Saver` were only read. The test fails without the fix, and passed three times on busy cores.

# shared-slow-link-downloads-for-each-job

- **Found by:** an independent tester.
- **How it showed:** Six jobs with one shared cache fetched twelve large files over a link of 24 Mbit/s, and 5.4 copies crossed it.
- **Cause:** A follower wanted 1 MiB/s for each file, although all files share the link.
- **Fix:** The pace of all the files that it follows counts. One file may stand still for twice as long while others grow. The same run now takes 1.0 copies.
- **Cost:** A stopped writer can cost a third of the timeout, and not a sixth.
- **Test:** tests/client/test_shared_cache.py::test_a_writer_is_followed_while_all_its_files_together_keep_the_pace
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

# run-silent-mirror-slows-shells-own-files

- **Found by:** an independent tester
- **How it showed:** While the metadata was still fresh and no mirror answered, a shell took 17 to 25 s to write and read a small file 40 times.
- **Cause:** Each new content waited for a proof, 10 s at first and then 0.3 s, although it could be read without one.
- **Fix:** A shell's read of a file that is no known download waits through 2.5 s of silence once, and then not at all until a mirror is heard again. Other questions keep their own patience.
- **Test:** tests/installers/test_not_known.py::test_a_shell_reads_its_own_files_at_once_when_the_mirror_falls_silent
- **Cost:** Such a file is read without a verdict after 2.5 s of silence, where it was 10 s.

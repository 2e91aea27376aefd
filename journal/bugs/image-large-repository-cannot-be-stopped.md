# image-large-repository-cannot-be-stopped

- **Found by:** an independent tester
- **How it showed:** Revoking a base layer of 1,200 builds deposed one leader after another, and saved nothing.
- **Cause:** All marking was one step, and for each manifest it sorted and read all the users of each shared blob.
- **Fix:** Marking has a budget, and leaves the rest as sweeps. A blob's search for a live user starts at the manifest that was just stopped. The tester's case takes 1.5 s.
- **Cost:** See [stops of images](../stops-of-images.md).
- **Test:** tests/images/test_rules.py::test_a_stop_of_many_builds_is_sliced_and_takes_linear_work
- **Attempt to break:** An independent tester tried it, and it held.

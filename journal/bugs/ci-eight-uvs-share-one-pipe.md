# ci-eight-uvs-share-one-pipe

- **Found by:** CI
- **How it showed:** `test_many_uvs_past_the_shim_are_each_refused` failed now and then.
- **Cause:** It counted `error:` in the shared output of eight uvs, which write the word and the colon apart. Without keel, 31 of 150 such runs had fewer than eight.
- **Fix:** Each uv has its own file, which must have one error.
- **Cost:** None.
- **Test:** tests/installers/test_any_command.py::test_many_uvs_past_the_shim_are_each_refused
- **Attempt to break:** None yet.

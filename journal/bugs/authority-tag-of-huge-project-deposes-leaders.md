# authority-tag-of-huge-project-deposes-leaders

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A publish with a tag to 150,000 versions caused 19 elections and was not saved.
- **Cause:** One step of planning read and sorted the whole project.
- **Fix:** It is read in time slices beforehand. See [Writes that take long](../long-writes.md).
- **Test:** `tests/authority/test_long_writes.py::test_a_tag_reads_its_project_before_the_step_that_saves_it`
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.

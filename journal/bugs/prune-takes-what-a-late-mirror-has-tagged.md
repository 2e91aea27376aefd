# prune-takes-what-a-late-mirror-has-tagged

- **Found by:** a lead of an independent tester
- **How it showed:** A version was pruned after a restore, while only an absent mirror knew of its tag. After the merge the tag pointed to a deleted version, which was then freed.
- **Cause:** A merge did not look at a prune's reasons again.
- **Fix:** A merge puts back each pruned version that has a tag.
- **Test:** tests/deleting/test_model.py::test_what_one_history_has_pruned_comes_back_if_the_other_has_tagged_it

# image-some-copies-outlive-a-stop

- **Found by:** the authors
- **How it showed:** A stopped layer that nobody had fetched, and that upstream no longer served, was still pulled in another compression.
- **Cause:** Only its image's configuration ties it to a diff ID. That is its publisher's word, and could name the base layer of every image in the company.
- **Fix:** The command holds that diff ID and says so. A false one costs a `keel release`, and erases nothing. The same goes for a layer whose unpacking takes too long.
- **Test:** tests/images/test_pull_through.py::test_a_layer_that_upstream_has_lost_unfetched_is_held_by_its_stated_diff_id
- **Cost:** A lying image can have an administrator's stop hold another layer.

# report-check-misses-link-below-link
- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** a layer with `lib -> usr/lib` and a relative link below `lib` gave exit 0, and its unpacked folder exit 3.
- **Cause:** the link's target was joined to the member's name, not to the folder that it really lies in.
- **Fix:** the folder is resolved first. See [the design](../check-all-clears.md).
- **Test:** `tests/ecosystems/test_layers.py::test_a_relative_link_starts_where_it_really_lies`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester checked layers with 1,900 folders, loops of links, chains of 1,500
  links, and links that lead through other links. None crashed or passed. A member below the long chain ends the
  unpacking, with exit 1.

# report-check-misses-link-below-link
- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** a layer with `lib -> usr/lib` and a relative link below `lib` gave exit 0, and its unpacked folder exit 3.
- **Cause:** the link's target was joined to the member's name, not to the folder that it really lies in.
- **Fix:** the folder is resolved first. See [the design](../check-all-clears.md).
- **Test:** `tests/ecosystems/test_layers.py::test_a_relative_link_starts_where_it_really_lies`.
- **Cost:** none known.

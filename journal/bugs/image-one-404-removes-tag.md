# image-one-404-removes-tag

- **Found by:** a reading of the manual
- **How it showed:** One 404 from upstream failed a pull and removed the tag, which an outage then kept absent. A list of tags in an outage looked complete.
- **Cause:** A single answer was believed, and nothing marked the shorter list.
- **Fix:** A known tag is removed only after a second 404. The list has a `Warning` header, as the distribution specification provides.
- **Cost:** A tag that is gone takes 0.25 s more to refuse, once.
- **Test:** tests/images/test_pull_through.py::test_one_404_removes_no_tag_and_a_list_says_when_it_is_partial

The list still has only the pulled tags. Those are exactly the ones that can be pulled then, and a 503 would fail `helm pull --version ^1` of an admitted chart, against P5.

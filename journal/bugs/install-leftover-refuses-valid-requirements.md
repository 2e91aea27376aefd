# install-leftover-refuses-valid-requirements

- **Found by:** the check of the promises, against P5.
- **How it showed:** A reused environment gave exit 3 for ever, over a revoked package that no requirement named.
- **Cause:** What stays is judged, and pip removes nothing.
- **Fix:** It is taken out, with a copy, and the install is repeated. See [the design](../taking-leftovers-out.md).
- **Cost:** Only an install that would have been refused does more.
- **Test:** tests/install/test_leftovers.py::test_one_that_no_requirement_names_is_taken_out
- **Attempt to break:** None yet by anyone else.

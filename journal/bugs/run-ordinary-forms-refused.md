# run-ordinary-forms-refused
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `uv pip install -r -`, a constraints file at an address, and `--link-mode=copy` for a uv past the shim were refused as unsafe.
- **Cause:** keel could not read a pipe twice, took every address that pip asks for for a package, and refused an option whatever its value.
- **Fix:** the launcher reads standard input and hands it on. The proxy passes on a list that pip's or uv's own arguments or variables name. An option
  is refused only for a value that leads past the vetted caches. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_bystanders.py::test_a_list_at_an_address_is_read_and_brings_in_no_revoked_file and
  test_a_uv_past_the_shim_may_be_given_the_link_mode_that_keel_wants, and `piped_requirements` in the matrix
- **Cost:** a local file that such a list names is found, under uv, only once it is installed. A list behind a redirect or named by another list, and
  a pipe other than standard input, are still refused.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.

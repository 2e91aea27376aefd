# intake-maven-group-with-slashes-covers-nothing

- **Found by:** an independent tester
- **How it showed:** `--upstream-names maven:team=com/acme` was accepted, and covered no artifact of com.acme.
- **Cause:** It is a valid name in form: the artifact acme of the group com. Only patterns with a `*` were checked for that mistake.
- **Fix:** A new whole name must also be valid as the start of a name. Saved settings still load.
- **Cost:** None known.
- **Test:** tests/intake/test_vendors.py::test_a_maven_group_with_slashes_is_no_name
- **Attempt to break:** An independent tester tried it, and it held.

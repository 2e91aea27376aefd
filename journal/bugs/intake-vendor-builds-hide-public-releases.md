# intake-vendor-builds-hide-public-releases

- **Found by:** an independent tester
- **How it showed:** A machine that named only the public index got a vendor's 2.0+cpu, and the public 3.0 was not found.
- **Cause:** The named upstream's listing was given at the default one's address.
- **Fix:** Such a project is undecided, and is refused there with the command that decides. [Design](../whose-name-it-is.md).
- **Cost:** The operator has to give `--upstream-names`.
- **Test:** `tests/intake/test_vendors.py::test_a_vendors_build_is_not_given_in_the_public_indexs_name_until_it_is_said_to_be`
- **Attempt to break:** An independent tester found `intake-slow-list-gives-vendors-build`.

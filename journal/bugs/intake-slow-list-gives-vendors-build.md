# intake-slow-list-gives-vendors-build

- **Found by:** an independent tester
- **How it showed:** A machine that named only the public index got a vendor's 2.0+cpu in place of the public 3.0, if the public list of names was slow or intake was down.
- **Cause:** An unfinished comparison counted as no difference, and a finished one was only in intake's memory.
- **Fix:** Intake records in the catalog that a comparison has begun, and then its outcome. The agent waits for a first comparison, and reads the record whenever intake raises no objection.
  Until one has finished, the listing is unavailable in the default upstream's name. Refusing at once was simpler, but PyPI's list is always slow, so each project's first install would have failed.
- **Cost:** One more proof for each such listing. A named upstream's project that was never compared is unavailable at the public index while that is down, unless the upstream has a login or `upstream-names`. Not measured.
- **Test:** tests/intake/test_vendors.py::test_a_vendors_build_is_not_listed_as_public_without_a_comparison
- **Attempt to break:** An independent tester found `intake-down-gives-uncompared-vendors-build`, `upgrade-public-outage-refuses-compared-package`.

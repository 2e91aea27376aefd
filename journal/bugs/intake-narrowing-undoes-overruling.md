# intake-narrowing-undoes-overruling

- **Found by:** an independent tester of the clients
- **How it showed:** A freed version was held again when its record's range was narrowed.
- **Cause:** Ranges were compared for equality.
- **Fix:** New ranges are cut by the overruled ones. See [When an overruled range changes](../one-verdict-and-owned-holds.md#when-an-overruled-range-changes).
- **Test:** `tests/authority/test_overruling.py::test_a_changed_range_holds_only_what_is_new`
- **Cost:** None known.
- **Attempt to break it:** An independent tester applied random changes of ranges and versions twice each, and found
  intake-closed-range-frees-later-version, which real nodes then showed.

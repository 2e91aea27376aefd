# intake-range-closed-first-frees-later-version

- **Found by:** an independent tester of the fixes to overruling.
- **How it showed:** A record with an open range was overruled. It got an end, and in its next edit listed a version that
  had come out after the decision. That version was never held, as it is in 0.3.0.
- **Cause:** The ended hold narrows with its record, and a version listed inside a range with an end counted as overruled.
- **Fix:** Every newly listed version is held. See
  [When an overruled range changes](../one-verdict-and-owned-holds.md#when-an-overruled-range-changes).
- **Test:** tests/authority/test_overruling.py::test_a_version_that_is_listed_after_the_range_got_its_end_is_held
- **Cost:** A record that comes to list the versions of an overruled range must be overruled again, as in 0.3.0.
- **Attempt to break it:** an independent tester read the rules for overruling, and found nothing in this one. An overruled copy in
  another project stayed free: intake-overruled-copy-is-never-held-again.

# maven-min-age-range-stays-behind

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Under `min-age`, `1.+` got 1.0 although 1.1 was years old.
- **Cause:** The lists of Maven and Go have no dates, so no version on them was old enough.
- **Fix:** Each version that the catalog has not dated is asked for its date. [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_addressed.py::test_under_a_minimum_age_a_listing_has_the_versions_that_are_old_enough
- **Cost:** Under `min-age`, one HEAD for each version at a project's first listing, and for each young one at every
  look.
- **Attempt to break it:** An independent tester had upstream refuse one version's POM, and found
  [intake-undated-version-hides-removals](intake-undated-version-hides-removals.md).

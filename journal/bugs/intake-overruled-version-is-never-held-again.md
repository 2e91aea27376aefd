# intake-overruled-version-is-never-held-again

- **Found by:** an independent tester of the core
- **How it showed:** A version that was once overruled went on installing when its record was withdrawn, and later
  issued again with that very version.
- **Cause:** Its exemption lay on the version's leaf, and nothing ever removed it.
- **Fix:** When an advisory changes, the exemptions of the versions that it no longer names are removed. At first
  so were those of versions that it came to list one by one, as for an overruled project. But a person had looked at that very
  version, and an existing test rightly objected.
  Comparing the holds' dates instead would have ended an exemption at
  each rewording. An exemption in another project, from a hold that came through the bytes, was not removed at first (intake-overruled-copy-is-never-held-again).
- **Test:** tests/authority/test_overruling.py::test_an_overruled_version_is_held_once_its_advisory_names_it_anew
- **Cost:** A change of a record reads all its project's leaves.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.

# access-old-sign-in-stays-unlimited

- **Found by:** an independent tester
- **How it showed:** A person who was limited to some names, and had signed in under 0.4.0, revoked any package after the upgrade.
- **Cause:** Such a grant has no `stops`, which was read as every name.
- **Fix:** Whenever it is read, it is cut to the names that every group that could have given it may stop ([design](../whose-word-admits-a-caller.md)).
- **Cost:** Where groups differ, such a person has to sign in again for the rest of their names.
- **Test:** tests/migration/test_old_rights.py::test_an_old_sign_in_revokes_only_its_groups_names
- **Attempt to break:** An independent tester tried it, and it held.

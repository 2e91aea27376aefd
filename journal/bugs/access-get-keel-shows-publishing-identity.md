# access-get-keel-shows-publishing-identity

- **Found by:** an independent tester
- **How it showed:** get-keel.sh sent mirrors an identity that could sign in to publish.
- **Cause:** It never looked at the token's audiences.
- **Fix:** It refuses any audience that the configuration does not name.
- **Cost:** The script needs `base64`.
- **Test:** tests/cluster/test_get_keel.py::test_it_shows_a_mirror_the_same_identities_as_keel
- **Attempt to break:** An independent tester tried it, and it held.

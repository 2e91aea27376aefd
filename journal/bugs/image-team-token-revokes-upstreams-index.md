# image-team-token-revokes-upstreams-index

- **Found by:** an independent tester
- **How it showed:** A token for `oci/team/` revoked a layer, and with it a public index.
- **Cause:** Its rights were compared only with the manifests that have the layer.
- **Fix:** They are compared with every image that the planned write changes.
- **Cost:** not measured
- **Test:** tests/images/test_pull_through.py::test_a_teams_token_revokes_no_upstreams_index_through_a_layer
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

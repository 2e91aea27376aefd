# image-cut-off-mirror-refuses-index-push

- **Found by:** an independent tester
- **How it showed:** Behind a cut-off mirror, `crane push` of a new image with two platforms failed with 412.
- **Cause:** Only a current mirror could say that a manifest was absent, or that an index's platforms were there.
- **Fix:** For a HEAD with a pusher's token, the leader's preview says whether it is absent. Answering 404 without that would have misled containerd, whose pulls start with a HEAD. The agent also remembers the manifests that it has just saved.
- **Cost:** A manifest that the leader has and the mirror lacks still gets 412, since nothing proves it. Time not measured.
- **Test:** tests/images/test_pushes_under_way.py::test_an_index_is_pushed_behind_a_mirror_that_is_cut_off
- **Attempt to break:** None yet.

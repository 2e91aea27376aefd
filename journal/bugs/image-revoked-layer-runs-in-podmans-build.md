# image-revoked-layer-runs-in-podmans-build

- **Found by:** an independent tester
- **How it showed:** After a layer's revocation, a company's image on that base ran under `--strict`, because another Podman had compressed the layer again.
- **Cause:** The catalog knows a layer only by its compressed digest.
- **Fix:** The leader unpacks the layer and revokes that digest in reverse, and the hook asks by the digests of unpacked layers. It does not take a configuration's word for it, or a false one could keep every image on a common base from starting. Such an image can still be pulled: see [copies of images](../copies-of-images.md).
- **Cost:** A layer's revocation waits for that, for up to 10 s. A start asks about twice as many digests; not measured.
- **Test:** tests/containers/test_derived.py::test_a_revoked_layer_does_not_start_in_another_compression
- **Attempt to break:** An independent tester found that it works without object stores but not with them (image-revoked-layer-runs-with-stores), and that a team's token can now stop others' images (image-team-stops-others-by-unpacked-layer). Unpacking a huge layer did not delay another revocation.

# image-repushed-copy-runs-revoked

- **Found by:** an independent tester
- **How it showed:** A copy that `podman pull` and `podman push` had made outlived the revocation of the original, and ran under `--strict`.
- **Cause:** Podman writes the manifest anew, and a revocation reached only the manifest's digest.
- **Fix:** The configuration is revoked too. [Copies of images](../copies-of-images.md) has the options, and what stays open.
- **Cost:** The leader reads one small file for each revoked image; not measured. A fix needs another configuration, so it cannot differ only in annotations. A team's token cannot revoke an image of which another team has such a copy, and can still hold it.
- **Test:** tests/images/test_copies.py
- **Attempt to break:** An independent tester found copies stopped by tag, by digest, for unpulled originals and across a merge, but not in a cluster with object stores. The fix also bars an image from being signed again (image-revoked-signature-bars-signing-again).

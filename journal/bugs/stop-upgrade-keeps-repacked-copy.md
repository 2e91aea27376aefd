# stop-upgrade-keeps-repacked-copy

- **Found by:** an independent tester of the operator's tools
- **How it showed:** 0.3.0 admitted a repacked npm tarball under another name. After the upgrade the original was revoked, and `keel fetch` still delivered the copy. `keel run -- npm install` of it exited 3. Another tester found that `keel install` lays it too, from a `package-lock.json`, and that `keel check` passes that file. Both refuse a copy that this release has admitted.
- **Cause:** [The name in its `package.json`](stop-by-name-spares-same-bytes.md) is noted in the manifest at admission, and 0.3.0 did not note it.
- **Open.** We worked through three designs, and built none. Intake's pass over older tarballs goes by the flag `inspected`, which 0.3.0 has set too, so telling its entries apart needs a new format of the catalog. That pass also changes no manifest: it leaves the flag off, and only the leader could take one back. Having every client read every npm tarball would download, for each verdict, what it may never install.
- **Test:** `tests/known_bugs/test_intake.py::test_a_copy_that_0_3_0_admitted_is_stopped_with_the_original`

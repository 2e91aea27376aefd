# install-bun-project-goes-to-yarn

- **Found by:** an independent tester.
- **How it showed:** Bun's project went to Yarn, which ran scripts that Bun blocks.
- **Cause:** The first lockfile of a fixed list won.
- **Fix:** A `yarn.lock` that says Bun wrote it does not count beside Bun's own. With any other two such lockfiles, and no `packageManager`, the install is refused.
- **Cost:** A project with two of the lockfiles of Poetry, PDM and Pipenv is refused too.
- **Test:** tests/install/test_other_lockfiles.py::test_a_yarn_lock_beside_buns_counts_for_nothing_only_if_bun_wrote_it
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

# install-pnpm-runs-members-scripts-too-early

- **Found by:** an independent tester.
- **How it showed:** A member's script ran beside one that pnpm ends first: with `--no-dev` if the link was a development dependency, and under pnpm 10.
- **Cause:** keel sorted by the links that it installed, and pnpm sorts by the manifests. pnpm 10 also ends each level before the next.
- **Fix:** keel does both. It leaves the scripts to pnpm if the members have a cycle, or `sort` or `reverse` is set.
- **Test:** tests/install/test_pnpm_settings.py::test_no_members_script_starts_before_one_that_pnpm_ends_first
- **Cost:** None.

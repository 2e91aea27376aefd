# intake-default-index-must-have-the-name
- **Found by:** an independent tester of the fixes to the agent's proxy.
- **How it showed:** npm, pip and uv got a 404 for a public package that the machine's default index lacked.
- **Cause:** every index was treated as a pinned one.
- **Fix:** the machine's default is recognised, and the catalog makes up for what it lacks, as in 0.3.0. See [the design](../vouching-for-namesakes.md).
- **Test:** tests/intake/test_other_indexes.py::test_only_the_machines_default_index_may_lack_a_name
- **Cost:** as in 0.3.0, that index gives a public namesake if it wrongly answers 404 for a name that is not reserved.
- **Attempt to break it:** An independent tester ran pip, uv, npm and pnpm through a proxy, a default index that lacks
  the name, and an index that redirects with 307 to an upstream that is down. Each valid package installed, and no
  revoked one.

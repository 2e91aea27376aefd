# intake-redirecting-index-is-refused
- **Found by:** an independent tester of the fixes to the agent's proxy.
- **How it showed:** an admitted package was refused if the index redirected to an upstream that the machine could not reach.
- **Cause:** the agent followed the redirect, and took the upstream's failure for the index's.
- **Fix:** a redirect to the project's own source vouches for the catalog's project, and is not followed. A login in any header now stays with its origin. See [the design](../vouching-for-namesakes.md).
- **Test:** tests/intake/test_other_indexes.py::test_an_index_may_redirect_to_an_upstream_that_is_out_of_reach
- **Cost:** none known.
- **Attempt to break it:** An independent tester ran pip, uv, npm and pnpm through a proxy, a default index that lacks
  the name, and an index that redirects with 307 to an upstream that is down. Each valid package installed, and no
  revoked one.

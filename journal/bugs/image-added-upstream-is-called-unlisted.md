# image-added-upstream-is-called-unlisted

- **Found by:** an independent tester
- **How it showed:** For about 15 s after a second registry was added, a running agent gave 404 for its images.
- **Cause:** It kept the list of upstreams for three beats, and took the name for the company's own.
- **Fix:** A name that may start with a host that the list lacks has the list proved at the current version.
- **Cost:** One proof for each version of the catalog, for such names only.
- **Test:** tests/images/test_pull_through.py::test_a_running_agent_knows_a_new_upstream_at_once
- **Attempt to break:** None yet.

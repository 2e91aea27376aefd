# golang-public-namesake-beats-private-proxy

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** With the team's proxy as `GOPROXY`, Go got a stranger's module of the same name, and upstream heard a
  `GOPRIVATE` name.
- **Cause:** `GOPROXY` was replaced, so nothing was compared. `GONOPROXY=none` switched `GOPRIVATE` off.
- **Fix:** The team's address stays and is compared. A `GOPRIVATE` module comes from it, and a `file:` proxy that is named first
  counts first. See [the design](../builds-that-escape.md).
- **Test:** tests/golang/test_go_command.py::test_the_teams_proxy_is_not_replaced_by_a_public_namesake.
- **Cost:** A proxy that is no upstream must be up, and its files are downloaded once more to be compared.
- **Attempt to break it:** An independent tester tried 13 lists of proxies, with ones that were down or answered 403, 404 or 410,
  and found golang-dead-proxy-fails-valid-builds.

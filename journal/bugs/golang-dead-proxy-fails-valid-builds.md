# golang-dead-proxy-fails-valid-builds

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** While the team's Go proxy is down, commands fail even with `GOPROXY=TEAM|OTHER` or with every hash in go.sum.
  0.3.0 did not have it.
- **Cause:** Each file was compared with that proxy; a `|` became a comma, and go.sum did not count as a lockfile.
- **Fix:** Files that go.sum has are not compared, since Go checks them. A proxy before a `|` counts as lacking the module if it
  fails. A namesake is still refused. See [the design](../builds-that-escape.md).
- **Test:** tests/golang/test_go_command.py::test_a_proxy_that_is_down_fails_only_what_depends_on_it.
- **Cost:** With `|`, a public namesake is served while the team's proxy is down, as it is without keel.
- **Attempt to break it:** An independent tester tried builds with a dead proxy before `,` or `|`, a team's module with a public namesake, and a
  revoked module. No namesake or revoked module was built. Where go.sum has the team's hashes, the namesake is stopped by Go's own checksum error,
  without keel's explanation.

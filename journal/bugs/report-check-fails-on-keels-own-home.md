# report-check-fails-on-keels-own-home
- **Found by:** an independent tester of the operator's tools
- **How it showed:** After any `keel run`, `keel check ~` of a clean home exited 1 with "the check is incomplete".
- **Cause:** keel's CARGO_HOME links to `.crates.toml` before Cargo has made it, and a link of that name which leads nowhere counted as unread.
- **Fix:** A missing `.crates.toml` means that nothing is installed, unless it is named on the command line. Other such links still count as unread.
- **Test:** tests/installers/test_check.py::test_a_home_in_which_keel_has_run_is_clean
- **Cost:** none known
- **Attempt to break it:** Held. An independent tester checked a home after npm, pnpm, Bun, both Yarns and uv had run under keel, with the agent running and stopped: each was clean. A garbled `.crates.toml` behind the link still made the check incomplete. Its test fails with the source change reverted, and passed three times on busy cores.

# maven-slow-mirror-skips-comparison
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** behind a mirror that answered 2.3 s late, Gradle got a stranger's jar in the team's name.
- **Cause:** `Upstream.addresses` gave an empty list after 2 s, and with no upstreams nothing was compared.
- **Fix:** comparisons wait for the proof (`proved_addresses`), and an empty list skips nothing. See [the
  design](../vouching-for-namesakes.md).
- **Test:** tests/maven/test_other_repositories.py::test_a_slow_mirror_does_not_switch_the_comparison_off
- **Cost:** a fresh machine waits for that proof.
- **Attempt to break it:** an independent tester only read the change to the agent, and found nothing that bears on this bug.

# publish-earlier-config-takes-public-name

- **Found by:** an independent tester
- **How it showed:** With a configuration from before the upstream was added, a publish or an import of `1.0+patched` took the public name in silence.
- **Cause:** Both went by the file's list of upstreams, and so did the agent's publishes.
- **Fix:** They ask the catalog. A build among true copies of upstream's releases is a clash too.
- **Test:** tests/intake/test_own_builds.py::test_a_build_is_refused_the_name_among_copies_and_with_an_earlier_configuration
- **Cost:** A publish of a version that looks like a build needs a mirror, also in a cluster without upstreams. `--claim` goes without.

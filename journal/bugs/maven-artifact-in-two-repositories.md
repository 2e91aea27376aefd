# maven-artifact-in-two-repositories

- **Found by:** an independent tester
- **How it showed:** Once the team's repository had a patched build of a public library, Gradle could not find any public version of it, and nothing said why.
- **Cause:** An artifact has one source, and what that lacks was a plain 404.
- **Fix:** If the build has asked the default upstream, and that has the version, it is refused with the cause and the way out. Taking versions from both would let a stranger's upload replace one that the team's repository has lost. [Design](../whose-name-it-is.md). A note printed after the build was tried first. It did not show when Gradle reused a daemon, so the reason is now in the HTTP status line.
- **Cost:** The public version installs only once it is added to the team's repository. One more request to intake for such a version.
- **Test:** `tests/maven/test_two_upstreams.py::test_a_version_that_only_the_other_has_is_refused_with_what_to_do`
- **Attempt to break:** An independent tester tried it, and it held.

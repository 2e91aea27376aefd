# maven-upgrade-old-machine-installs-revoked-snapshot

- **Found by:** an independent tester of the operator's tools
- **How it showed:** The new command revoked an upstream's snapshot. A machine that still had 0.3.0 then installed an earlier build that the catalog had not seen.
- **Cause:** Only new clients know [what a build numbered 0 stands for](../unused-stops-in-maven.md), and intake admitted the earlier build as allowed.
- **Fix:** Intake only lists such a build while that stop lasts. It is upgraded before any machine.
- **Test:** `tests/maven/test_pages.py::test_a_stopped_snapshots_unseen_build_is_not_admitted_for_an_older_machine`, which failed without the fix.
- **Cost:** Admitting a snapshot's build reads its project's leaves; not measured. The old machine is told "unavailable", and not "revoked".
- **Attempt to break it:** An independent tester upgraded intake first, and revoked or held snapshots with the new command, under leaders of both releases. `keel fetch` of 0.3.0 was refused the unseen earlier build in all four cases, also of a project that nobody had used, and so was Gradle in the one case tried. A later build, another snapshot and a build whose hold had ended all installed. The old machine's refusal misleads: it says that a mirror's answer lacks intake's signature.

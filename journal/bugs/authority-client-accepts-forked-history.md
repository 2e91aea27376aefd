# authority-client-accepts-forked-history
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A machine that had seen a revocation installed the file, two publishes after the cluster went back to a snapshot.
- **Cause:** A contradicting beat was refused, and then forgotten.
- **Fix:** The contradiction is saved, and the client refuses until a repair or new keys. See [beats that contradict each other](../contradicting-beats.md).
- **Test:** tests/client/test_history.py::test_a_machine_that_saw_the_cluster_go_back_refuses_until_a_repair
- **Cost:** Such a machine installs nothing until `keel repair`. Trusted state format 4.
- **Attempt to break it:** An independent tester put a replica's fast clock right, which locked used machines out: see [time-corrected-clock-locks-clients-out](time-corrected-clock-locks-clients-out.md). With that fixed, a paused mirror, three key rotations, killing every replica and a restore locked nobody out. A snapshot with a lower index was still caught, also by an idle agent, and a repair ended the refusal.

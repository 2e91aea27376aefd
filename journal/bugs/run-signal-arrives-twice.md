# run-signal-arrives-twice
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** a SIGINT to the whole process group reached the command twice.
- **Cause:** the launcher passed on every signal but a terminal's, and a signal does not say whether it went to a group.
- **Fix:** an idle child of the launcher is in the same group. If it has the signal too, and the command is still in that group, nothing is passed on.
- **Test:** tests/installers/test_run.py::test_an_interrupt_that_is_sent_to_the_whole_group_arrives_once
- **Cost:** one fork for each `keel run` and shim; not measured.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.

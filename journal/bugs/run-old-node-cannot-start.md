# run-old-node-cannot-start
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** every Node 14 program died of a SyntaxError under `keel run`.
- **Cause:** the preloaded script used `??=` and `||=`.
- **Fix:** it has no syntax that Node 10 lacks.
- **Test:** tests/installers/test_run.py::test_the_preloaded_script_has_no_syntax_that_an_old_node_dies_of, which only reads it, since the suite has
  one Node. The first script ran Node 14
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.

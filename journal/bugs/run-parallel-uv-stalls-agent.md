# run-parallel-uv-stalls-agent
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** on a machine that reports two processors, 12 `uv pip install` at once took 47 s.
- **Cause:** the uv that the agent starts waited at the leased library, while such waits held every thread that could release it.
- **Fix:** uv, Node and Python do not get that library when the agent starts them. See [the design](../pausing-at-the-loader.md).
- **Test:** tests/installers/test_python_leftovers.py::test_the_uv_that_the_agent_asks_does_not_wait_for_the_agent. It looks at uv's environment; the stall itself was shown by a script.
- **Cost:** none known.
- **Attempt to break it:** an independent tester only read the change, and found nothing.

# run-cxx-programs-start-slowly

- **Found by:** an independent tester of the fixes to `keel run`'s launcher
- **How it showed:** Below `keel run`, 200 starts of an empty C++ program took 6 to 12 times as long, one at a time.
- **Cause:** Each waited at the leased library while the agent looked through all processes.
- **Fix:** While programs crowd in, those in C++ are let past for 0.1 s at a time, and the agent then vets whoever has passed. See [the design](../builds-that-escape.md).
- **Test:** tests/installers/test_checkpoint.py::test_a_cxx_program_waits_at_the_library_unless_many_crowd_in. It uses the new class, so it cannot run on the old code. That the agent refuses a Java which has passed was seen only in a run with Debian's.
- **Cost:** In such a crowd a distribution's Java or rustc is vetted as it runs. A C++ program that starts alone still waits 15 to 40 ms on a busy machine, and 45 s if the agent is paused.
- **Attempt to break it:** an independent tester started an empty C++ program 100 to 300 times in a row in a `keel setup` shell, at a load of about 100. None hung, and a start took 5 to 200 ms on average. `make` is not spared, since it loads `libdl`: 100 starts took 4.1 s in place of 0.25 s. A paused agent holds both up, which is run-paused-agent-holds-up-programs.

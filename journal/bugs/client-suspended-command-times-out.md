# client-suspended-command-times-out

- **Found by:** a developer, tracing a test that had failed on a crowded machine
- **How it showed:** With a thirty-first of a core, the client's loop stood still for up to 90 s just after it had asked the one good mirror, and it then refused the install. A command that is suspended for longer than its timeout does the same.
- **Cause:** The time in which the client itself did not run counted as the mirrors' silence.
- **Fix:** A turn of a search that comes over 1.5 s late no longer counts against its timeout ([only the longest](client-overloaded-process-never-times-out.md)). The waits of a call for a shared search still end by the clock.
- **Test:** tests/client/test_slow_sources.py::test_time_in_which_the_client_was_suspended_is_no_mirrors_silence
- **Cost:** A refusal comes later by the time that was lost.
- **Attempt to break it:** An independent tester ran clients on overloaded cores, and stopped and resumed one again and again. That found [client-overloaded-process-never-times-out](client-overloaded-process-never-times-out.md).

# run-hidden-process-goes-unjudged

- **Found by:** a review of the specifications and the journal
- **How it showed:** Without `CAP_SYS_PTRACE`, a process that guarded its memory or had changed its user opened stopped files, unless it was a known interpreter.
- **Cause:** The gate cannot read a path from such a process.
- **Fix:** Narrowed. The gate's library opens the file and tells the gate its path in the registers of paused calls, which the kernel does show. A static program, `dlopen` and an open that may create the file are [left](../open/run-hidden-process-goes-unjudged.md). Asking `prctl` whether a process is hidden was not built: a program's own filter may kill it for that call.
- **Test:** tests/installers/test_unreadable_programs.py::test_a_hidden_process_of_any_program_opens_no_stopped_file
- **Cost:** A second pause for each open of a process that has no table, such as each program's first eight.

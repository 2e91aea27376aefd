# run-stream-of-data-is-held-for-ever

- **Found by:** an independent tester.
- **How it showed:** `while read ...; done < <(curl -N URL)` got no line, and `curl --max-time 3 URL | gzip` saved nothing.
- **Cause:** Any shell with descriptor 63, and any gzip, xz, zstd, sudo or env, counted as a reader of code.
- **Fix:** A compressor counts only when it unpacks, and not for a tool such as grep. sudo and env count as the program that they start. `<(...)` counts only as a script or when it is sourced.
- **Test:** tests/installers/test_other_traffic.py::test_a_stream_reaches_a_loop_and_a_compressor, and test_which_readers_take_code
- **Cost:** Where the kernel hides a shell's current call, `read -u 3 ... 3< <(curl)` still passes for `source`, and waits for the end.

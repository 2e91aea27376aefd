# mirror-slow-link-carries-small-files-again

- **Found by:** an independent tester of the fixes to clients and mirrors
- **How it showed:** Eight mirrors behind 1.6 Mbit/s wanted the same 300 files of 30 kB, which need 45 s. No machine had them after 130 s.
- **Cause:** With the link shared among 64 connections, no file ended within 2 s. That counted as a stall, so source after source was asked for the rest, over the same link.
- **Fix:** While bytes come from others, a silent source is left only if a replica proves faster. It now takes 53 s, and 1.1 times their size. See [the design](../small-files-on-a-full-link.md).
- **Test:** tests/mirror/test_full_link.py::test_small_files_cross_a_full_link_about_once
- **Cost:** A busy mirror whose source and replica both fall silent waits up to 10 s longer. On a link that has shown itself slow, a frozen source in another region is left only after 15 to 25 s.
- **Attempt to break it:** An independent tester asked a cold mirror for 400 files in 24 s, with the replicas and one of two other regions paused. All came, the slowest after 6.2 s against 5.0 before. No slow link was tried.

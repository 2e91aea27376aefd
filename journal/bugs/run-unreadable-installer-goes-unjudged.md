# run-unreadable-installer-goes-unjudged

- **Found by:** reading the gate; a test then showed it
- **How it showed:** For an ordinary user, a renamed uv with mode 0111 installed a revoked wheel below the gate.
- **Cause:** The kernel hides a program that its user may not read. The gate denied a hidden installer only by its name.
- **Fix:** A program whose file the gate could not read at its start is denied if it has an installer's verb among its arguments and 4 MiB of code. The kernel shows both of any process. A program that hides itself later is as before.
- **Cost:** An unreadable large program that is no installer is refused with a word such as `run` or `add`, and is told why. The gate reads each new program's command line once more. Not measured.
- **Test:** tests/installers/test_unreadable_programs.py
- **Attempt to break:** An independent tester saw an unreadable uv and Bun denied, and found `run-readable-program-is-called-unreadable`.

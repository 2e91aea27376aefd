# run-readable-program-is-called-unreadable

- **Found by:** an independent tester
- **How it showed:** A large, readable program with the argument `run` guarded its memory and blanked a password in its arguments. The gate then denied it every file.
- **Cause:** The fix of run-unreadable-installer-goes-unjudged knew a program that it had read by its whole command line.
- **Fix:** It knows it by its first word and the size of its code.
- **Cost:** None known. One that rewrites only its first word is still denied.
- **Test:** tests/installers/test_unreadable_programs.py::test_a_readable_program_may_hide_itself_and_blank_an_argument
- **Attempt to break:** An independent tester saw that program run, and an unreadable uv still denied. A uv that had run readable in the same command went unjudged once unreadable, but its revoked wheel was taken out at the end.

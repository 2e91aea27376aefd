# client-proof-too-large-is-never-split

- **Found by:** an independent tester of mirrors
- **How it showed:** 100 pins of projects with 1,400 versions each exited 6.
- **Cause:** The client ignored 413 and sent the same request to every mirror.
- **Fix:** An attempt halves what it asks for. The next attempt starts whole, so that a liar slows only itself.
- **Test:** tests/client/test_odd_machines.py::test_a_proof_that_is_too_large_is_asked_for_in_parts
- **Cost:** A mirror that always says 413 gets about ten requests in an attempt.
- **Attempt to break it:** An independent tester only read the change, and found nothing.

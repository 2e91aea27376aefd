# restrict-during-a-lookup-spins-for-ever

- **Found by:** an independent tester of `keel restrict`
- **How it showed:** `keel fetch` never ended, whatever its `--timeout`, and used a whole core. Its first mirror was cut off and still allowed the token, and its second did not.
  Restricting a name during an install does the same.
- **Cause:** The name was proved while it was open. The change of the rules put that proof in doubt, and a closed name is not proved again. So the proofs never all stood, and the
  loop that renews them had nothing to wait for. An agent's or a gateway's other requests share that thread.
- **Fix:** A lookup drops its proofs of the names that it finds closed.
- **Test:** tests/cluster/test_restrict.py::test_a_name_that_is_closed_after_its_proof_came_is_refused, which hangs without the fix.

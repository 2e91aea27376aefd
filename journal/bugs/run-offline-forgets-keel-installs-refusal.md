# run-offline-forgets-keel-installs-refusal

- **Found by:** an independent tester of the clients
- **How it showed:** `keel install` refused a revoked package that it had laid, and `keel check` named it. Once metadata
  was stale, `keel run -- uv run tool` ran it with exit 0.
- **Cause:** Only `keel run`'s own refusals and the installers' caches wrote the list of known stops, which the agent
  read once.
- **Fix:** The store's erasure, `keel install` and `keel check` write it too, under a lock, and it is read at each use.
  A verdict of `keel install` clears the releases that it allows. `keel check` clears only holds, and notes neither an
  archive nor a locked release with an allowed file, since the list goes by release.
- **Test:**
  tests/installers/test_any_command.py::test_without_fresh_metadata_a_stop_is_known_however_the_machine_has_met_it
- **Cost:** A released hold is still refused offline, if none of the three commands has seen that release since. That
  now also applies to what `keel install` laid. The list is one home's, so an agent in `beside` does not read what a
  command wrote in the outer one.
- **Attempt to break it:** An independent tester ran twelve `keel check` at once on four revoked packages, and all four
  were refused offline. So was a project hold that `keel install` had met. On a full disk both commands still exited 3.
  A released hold ran offline after an online `keel install` or `uv run`. Two allowed releases that ran offline before
  the fix are now refused: see run-offline-refuses-allowed-release. The fix stays, since running revoked code is worse.
  Not tried: a home of several users, or one that root cannot write. The test fails with the source from before the fix,
  and passed three times on busy cores.

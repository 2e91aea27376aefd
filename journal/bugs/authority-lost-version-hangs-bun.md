# authority-lost-version-hangs-bun

- **Found by:** an independent tester
- **How it showed:** `keel run -- bun install` of a version that a restore had lost did not end.
- **Cause:** An attempt at `authority-lost-npm-version-is-called-absent` listed that version with a made-up dependency.
- **Fix:** The attempt is undone.
- **Cost:** That bug was open again, until [the listing was refused](authority-lost-npm-version-is-called-absent.md).
- **Test:** None of its own. The tester's script passes.
- **Attempt to break:** An independent tester asked Bun for a lost version after a real restore. It ended, with exit 1, or 0 for an optional one, and keel named the loss.

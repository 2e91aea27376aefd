# run-other-sites-download-runs-revoked

- **Found by:** an independent tester
- **How it showed:** Below `keel run`, `curl -o tool URL` and `curl URL | tar xz` fetched a revoked tool from its maker's site, and it ran.
- **Cause:** The proxy decrypts only sources of packages, and the gate hashed only files that start like an archive.
- **Fix:** Three defences. A program or script that the command has written is hashed before it starts. What curl or wget has saved is hashed once that has ended, and taken out if it is stopped.
  And the proxy decrypts and hashes what they pipe to a shell or an unpacker.
- **Attempt to break:** An independent tester ran the script by `sh -c "$(curl ...)"` and `bash <(curl ...)`. The first is now hashed from the shell's arguments, and the second counts as a pipe.
  The first fix also held back an endless stream that `while read` or a Python program was reading, so an interpreter now counts only if its input is its program.
- **Not chosen:** Decrypting every connection, which breaks client certificates and every program with a CA of its own. For that reason a piped download with `-k` or a file in its arguments is still passed on.
  What is left is [run-streamed-download-is-not-judged](../open/run-streamed-download-is-not-judged.md).
- **Cost:** One hash and one question to a mirror for each new program that a command runs: [about 5 ms](../unknown-origin.md#cost).
- **Test:** tests/installers/test_other_sites.py

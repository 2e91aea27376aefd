# cargo-keeps-agents-download-address

- **How it showed:** If an index had unusual download addresses or took over 2 s, a later Cargo without keel could not download from it.
- **Cause:** Cargo kept the agent's `config.json` in the user's own cache.
- **Fix:** The agent goes on waiting for the index's own file, and puts it back whenever a command ends. If the index is down, it puts back the file that Cargo had before. [What is left](../open/cargo-keeps-agents-download-address.md).
- **Test:** tests/cargo/test_kept_addresses.py

# run-local-go-and-maven-pass-unlisted

- **Found by:** a review of the journal.
- **How it showed:** Maven and Gradle built with a jar from a `file:` repository, and Go with a module from a `file:` proxy, that the catalog lacked or had with other bytes.
- **Cause:** The rule for files of unknown origin was only for Python and npm.
- **Fix:** The gate compares them with the catalog. What a build has published under keel passes. See [the design](../unknown-origin.md#maven-repositories-and-go-proxies-that-are-folders).
- **Tests:** tests/installers/test_local_repositories.py. Six tests that use an unlisted file in a folder on purpose now pass `--allow-unknown-files`, and ask the same as before.
- **Cost:** A team's own folder must be imported, or needs the option. Upstream hears the names of its files, unless they are reserved. Each such file takes a lookup, and each built jar a small record. Without the gate nothing is compared.

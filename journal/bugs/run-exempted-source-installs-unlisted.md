# run-exempted-source-installs-unlisted

- **Found by:** a review of the assertions that earlier commits had dropped
- **How it showed:** A script set `NO_PROXY` for its registry, or unset the proxy, and started npm, pnpm, pip, Poetry or `uv --no-cache` by its path. They installed a package that the catalog lacks, exit 0. 0.4.0's tests had demanded a refusal.
- **Cause:** Only the installers that unpack their downloads into a cache were vetted there.
- **Fix:** The gate works out the proxy and the exemptions that each of the others would use, and refuses its start if they lead past the agent. pnpm by name gets keel's as arguments.
- **Cost:** Such an install of listed packages is refused too, until it is started by name.
- **Test:** tests/installers/test_own_proxies.py
- **Attempt to break:** An independent tester found `run-unrelated-offline-variable-installs-unlisted`, `run-yarn-without-proxy-installs-unlisted`, `run-tools-proxy-option-is-refused`.

# run-npm-publish-fails-beside-another-job

- **How it showed:** While another job's agent had the port, `npm publish` under `keel run` failed with ENEEDAUTH.
- **Cause:** npm finds its token by the registry's address, and this job's agent had another port.
- **Fix:** The token for the agent's usual port also counts at the port that it has got. No other loopback registry's token does.
- **Test:** tests/installers/test_unusual_homes.py

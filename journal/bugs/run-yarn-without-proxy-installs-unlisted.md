# run-yarn-without-proxy-installs-unlisted

- **Found by:** an independent tester
- **How it showed:** A script that cleared `YARN_HTTP_PROXY` and started Yarn 4 by its path installed a package that the catalog lacks, with exit 0.
- **Cause:** The gate did not look at Yarn's proxy, and under Plug'n'Play its new zips are in the project's own cache.
- **Fix:** An install of Yarn's starts only if both of its proxy variables name the agent. They may be absent only where keel's own variables are too, and the lockfile is not a newer Yarn's. A proxy for one host in `networkSettings` is not looked at.
- **Cost:** Yarn 1 is also refused once a script has cleared those variables. Time was not measured.
- **Test:** tests/installers/test_own_proxies.py::test_yarn_with_plug_n_play
- **Attempt to break:** An independent tester tried it, and it held.

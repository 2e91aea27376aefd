# run-cleared-environment-installs-unlisted

- **Found by:** an independent tester
- **How it showed:** Below `keel run`, uv under `env -i` installed a package that the catalog lacks.
- **Cause:** Only keel's variables lead to the proxy. Also, a program that a launcher's command had replaced itself by was taken for one that the launcher had prepared.
- **Fix:** The gate refuses to start a known installer that may download and has lost the proxy. A paused program cannot be given variables, and vetting afterwards would come after its build scripts.
- **Cost:** Such an install of listed packages is refused too, until `keel run --` stands in front of it. `--no-index` is exempt.
- **Test:** tests/installers/test_install_ends.py::test_an_installer_that_has_lost_the_proxy_does_not_start
- **Attempt to break:** An independent tester found `run-cleared-environment-other-verbs-take-unlisted`, `run-tools-proxy-option-is-refused`.

# run-trimmed-environment-takes-unlisted-from-cache

- **Found by:** a developer, while trying to let an offline uv start below `env -i`
- **How it showed:** A uv that was given only the proxy's variables, as by tox, installed a wheel that the catalog lacks from the user's own cache, exit 0.
- **Cause:** The proxy's variables were enough for it to start, but its cache was vetted only if it had `KEEL_PROXY`.
- **Fix:** Both ask the same function. A call with `--no-index`, which may start too, is vetted as well. That alone did not stop it, since such a uv makes hard links and needs to open no code. So the gate also denies the `WHEEL` file, which uv reads first.
- **Cost:** Such an installer's cached packages are compared with the catalog's. Not measured.
- **Test:** tests/installers/test_lost_variables.py::test_a_uv_with_only_the_proxy_takes_only_allowed_packages_from_the_users_cache
- **Attempt to break:** An independent tester tried uv online, offline and with symbolic links. The unlisted wheel was refused each time.

# run-read-only-tmp-refuses-every-command

- **How it showed:** In a container with a read-only root and a writable home, every `keel run` exited 1.
- **Cause:** The agent asked for a temporary folder before each command, whether or not it needed one.
- **Fix:** Without any, it uses its own folder in `KEEL_HOME`.
- **Test:** tests/installers/test_unusual_homes.py

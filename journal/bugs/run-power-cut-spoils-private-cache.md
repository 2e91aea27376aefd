# run-power-cut-spoils-private-cache

- **Found by:** an independent tester
- **How it showed:** After a power cut soon after an install, pnpm and Bun gave a new project empty files from keel's cache with exit 0, and Yarn 1 failed.
- **Cause:** The record of a cache is synced, and the installers' files are not.
- **Fix:** A new agent checks the files that were written in a cache's last five minutes against their hashes or archives, and the cache starts anew if one differs. That also covers Go, Maven and Gradle. `syncfs` would wait for every other writer on the disk. Erasing after a new boot id would empty each `KEEL_HOME` that CI restores on another machine.
- **Cost:** Each new agent walks a cache once, and reads its last install again. Not measured.
- **Test:** tests/installers/test_power_cuts.py
- **Attempt to break:** An independent tester found `run-power-cut-spoils-yarn-4-cache`.

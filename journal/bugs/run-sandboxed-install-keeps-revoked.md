# run-sandboxed-install-keeps-revoked

- **Found by:** an independent tester
- **How it showed:** A sandbox mounted a Bun workspace at another path, and `bun install` exited 0 there with a revoked package in place. The reverse also held: a stopped package that the sandbox had hidden refused a valid install.
- **Cause:** An install's folders were named as the installer saw them, and read as the agent saw them.
- **Fix:** The agent finds the folders through `/proc/PID/root`. For those that it does not share, the gate keeps the installer's root and mount namespace open, has them judged when the installer ends, and lets go. Links are resolved within that root, since `realpath` leads back out of it. Translating paths by `mountinfo` was rejected: an overlay has no name outside. Holding the mounts until the command ends was rejected too, since a long job would keep every sandbox's tmpfs.
- **Cost:** A thread and three descriptors during a sandboxed install. A script that then deletes the stopped package, and does not install again, still exits 3. The time was not measured.
- **Test:** tests/installers/test_sandboxes.py
- **Attempt to break:** An independent tester tried it, and it held.

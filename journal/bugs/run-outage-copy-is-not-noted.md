# run-outage-copy-is-not-noted

- **Found by:** an independent tester
- **How it showed:** In an outage, one command restored a cache over an earlier version of a package, and the next ran the revoked version. So did a copy that was a shell's last step.
- **Cause:** Only a package whose folder the command had made, or that it had used, was noted, and only at the command's end.
- **Fix:** Before cp, tar, git or their like starts, the gate logs the time, and later its end. Without a verdict, a package that was written within such a span and within the outage counts as new, for any later command. Counting all that is younger than the outage would refuse a container's layers, and a search at each command's end has no bound.
- **Test:** tests/installers/test_copies_in_outages.py
- **Cost:** Two appended lines for each such program, and an unlink for each verdict. The log is not synced.
- **Left:** Copiers are known by their names. A Python or Node program that writes over a package is not logged.
- **Status:** Only narrowed. [Still open](../open/run-outage-copy-is-not-noted.md): other programs that write over a package.

# stop-release-of-identical-files-deposes-leaders

- **Found by:** a developer, following a lead.
- **How it showed:** `keel release sha256:` of 20,000 identical files that were held by their version took 38 s on a busy machine, in which three replicas went through ten terms.
- **Cause:** Each such file gets an exemption, and all were planned in one step.
- **Fix:** A step releases at most `ENTRY_FILES` files, and passes the others to a step of the next version. That one is dated, so a hold that is placed between two parts stands. It has the first step's list of files, so it reaches no name that the token was not checked for.
- **Cost:** Such a release is no longer saved at once. If the leader changes and the command has died too, some files stay held until it is run again. The first step still reads all the files, as a hold of the digest does. The case above took 6.6 s on three replicas, in one run at another load.
- **Test:** tests/stops/test_long_releases.py
- **Attempt to break:** None yet.

# run-unzipped-wheel-is-not-judged

- **Found by:** an independent tester
- **How it showed:** A command unpacked a revoked wheel's files from a tar archive and imported them, and exited 0. So did one that unzipped a valid wheel which was revoked afterwards.
- **Cause:** A new `.dist-info` without `INSTALLER` was taken for an install under way, and left alone until that file came. Without an installer it never comes.
- **Fix:** Such a package is judged by its name, for every reader but an installer, and at the command's end. pip compiles a fork's files before it notes their origin, so it must still read them.
- **Limit:** An installer that keel does not recognise is denied the files of a fork that has a stopped name and version, until it has written `INSTALLER`.

# ci-one-failed-download-ends-setup

- **Found by:** CI.
- **How it showed:** `make setup` ended after 47 s with "Error 1" for Maven 3.8.7, and no reason. Other programs came from conda-forge in the same run.
- **Cause:** micromamba ran once, with `--quiet`, under which it prints nothing for a missing package or a server's 503. So the reason of that failure is not known. The same command with empty caches passed afterwards, which points to a download that failed.
- **Fix:** `requirements/conda.sh` tries four times over 100 s, reads the index anew, and prints each failure. It then takes the machine's own program, as it does without micromamba, and says so. `.ci/run` resumes a failed `make setup` once, which covers PyPI, npm and Debian too. No test is repeated.
- **Cost:** A package that is really gone takes 100 s to report.
- **Test:** None in the suite. By hand, a micromamba whose first call fails gave its message, and then a working Maven 3.8.7.
- **Attempt to break:** None yet.

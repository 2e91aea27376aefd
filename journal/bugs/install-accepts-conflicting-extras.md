# install-accepts-conflicting-extras

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Extras that uv refuses as conflicting were installed, if one was empty.
- **Cause:** An empty one is only in the lockfile's metadata, so it did not count as chosen.
- **Fix:** Those in the metadata count too ([design](../sequences-of-installs.md#imitation)).
- **Test:** `tests/install/test_unusual_projects.py::test_an_empty_extra_or_group_conflicts_too`
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.

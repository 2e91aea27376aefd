# check-passes-other-code-of-deleted-version

- **Found by:** comparing a copy's verdict before and after its version was deleted
- **How it showed:** An installed package with an edited module made `keel check` exit 1. After `keel delete` of that version it exited 0. `keel install` passed it too, without a word, and remembered it as known. A revocation of the other bytes would have gone unnoticed.
- **Cause:** A copy that records no digest is known only by comparing its files. A deleted file cannot be fetched, and such a copy was then taken for it.
- **Fix:** It is [of unknown origin](../unknown-origin.md): the check exits 1 and an install 5, and both say that the version was deleted. `--allow-unknown-files` passes it, and `keel delete --undo` lets it be compared again.
- **Cost:** A true copy needs that option too, unless it records its digest. It still runs, and an install that has seen it before does not look again.
- **Test:** tests/deleting/test_installed_copies.py::test_a_deletion_lets_no_other_code_pass_under_that_name

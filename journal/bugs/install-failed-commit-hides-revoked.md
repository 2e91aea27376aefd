# install-failed-commit-hides-revoked

- **Found by:** an independent tester.
- **How it showed:** An upgrade failed at another user's `__pycache__`, and left revoked code without its `.dist-info`.
- **Cause:** The records went first, and nothing was undone after an error.
- **Fix:** Each step is a rename that is undone on an error. Bytecode that cannot be moved stays, unless Python would run it unchecked. See [the design](../what-verified-means.md).
- **Cost:** In a lower layer of an image, an old package is moved file by file and no longer just deleted. The time was not measured.
- **Test:** tests/install/test_whole_or_undone.py::test_an_error_at_any_step_leaves_the_tree_as_it_was, and test_another_users_bytecode_holds_up_no_install
- **Attempt to break:** An independent tester found `install-leaves-valid-bytecode-of-old-version`.

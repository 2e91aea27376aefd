# run-old-uv-rejects-env-file

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** Every `uvx` of uv 0.5.31, and every `uv run` of uv 0.4.20, failed with "unexpected argument '--env-file'".
- **Cause:** The fix of [run-uv-env-file-reaches-nested-uv](run-uv-env-file-reaches-nested-uv.md) gave that option to every uv.
- **Fix:** It is given only where the command has `--env-file` or `--no-env-file` itself. Otherwise the files go in
  `UV_ENV_FILE`, which an older uv ignores. A uv below then inherits only keel's file and those that the variable named already.
- **Test:** tests/installers/test_as_without_keel.py::test_an_older_uv_is_given_no_option_that_it_does_not_know
- **Cost:** None known.
- **Attempt to break it:** an independent tester ran today's `uv run` with `UV_ENV_FILE`, `--env-file` and `--no-env-file`, and found nothing. No older uv was run.

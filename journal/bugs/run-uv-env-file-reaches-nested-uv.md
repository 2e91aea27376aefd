# run-uv-env-file-reaches-nested-uv

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** A `uv run` below `uv run --env-file .env` read its own folder's `.env`, or failed.
- **Cause:** keel passed the files in `UV_ENV_FILE`, which is inherited.
- **Fix:** It passes them as options if the command names them so.
- **Test:** tests/installers/test_as_without_keel.py::test_a_uv_below_uv_run_does_not_take_its_env_file
- **Cost:** None known.
- **Attempt to break it:** An independent tester found that older uvs do not know the option:
  [run-old-uv-rejects-env-file](run-old-uv-rejects-env-file.md). Several files, and a name with a space, worked.

# image-wrapper-misreads-options

- **How it showed:** An independent tester copied from a revoked image through the wrappers, with `build -qf FILE`, `podman commit -qs`, and `build CONTEXT --label FOLDER`.
- **Cause:** The wrapper did not split joined short options, and took the last word that names a folder for the context.
- **Fix:** It splits them, and prefers a folder that cannot be an option's value. It knows only the usual switches, so a context after a rare one still loses to a later folder.
- **Test:** tests/containers/test_wrappers.py

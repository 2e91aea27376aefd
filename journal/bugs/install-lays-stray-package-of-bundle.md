# install-lays-stray-package-of-bundle

- **Found by:** an independent tester
- **How it showed:** A tarball had a package beside its bundle that nothing names. `npm ci` left it out. `keel install` laid it, where it shadowed the locked version.
- **Cause:** The whole tarball was laid, and the lockfile's `extraneous` entry was passed over.
- **Fix:** A lockfile with such an entry inside an installed package that has a bundle goes to `npm ci`.
- **Test:** `tests/install/test_bundle_strays.py`
- **Cost:** Those projects install at npm's speed. Others pay one pass over the entries when a plan is made.
- **Attempt to break it:** None yet.

# run-yarn-pnpm-linker-keeps-revoked
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** a revoked package that Yarn 4 had just installed with `nodeLinker: pnpm` gave exit 3, and was no longer taken out.
- **Cause:** a package had to have a new folder, and that linker gives its folders the date of Yarn's archives, in 1984.
- **Fix:** for a folder with that date, the one above it decides, which Yarn makes for that package alone. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_a_package_whose_folder_yarn_has_backdated_is_taken_out_only_if_it_is_new
- **Cost:** none known.
- **Attempt to break it:** an independent tester only read the change, and found nothing.

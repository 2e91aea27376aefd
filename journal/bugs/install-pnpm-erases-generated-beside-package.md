# install-pnpm-erases-generated-beside-package

- **Found by:** an independent tester of `keel install`
- **How it showed:** A second run deleted a hidden folder that a tool had generated beside a package, as Prisma does.
- **Cause:** A package's whole folder in `.pnpm` was stamped and replaced as one.
- **Fix:** Hidden entries beside a package, and among the hoisted ones, are outside the stamp and stay when the package is laid again. See [the design](../what-installers-keep.md).
- **Test:** `tests/install/test_js_rules.py::test_what_a_tool_has_generated_beside_a_package_stays`
- **Cost:** One more listing of a folder for each package, not measured. For a package whose script runs again, see [install-script-rerun-erases-generated](install-script-rerun-erases-generated.md).
- **Attempt to break it:** An independent tester put a hidden folder, an added package and edits beside every package, under pnpm 10 and 12. Only the hidden folders stayed, as they should.

# authority-lost-crate-is-passed-over

- **Found by:** a search for the same mistake as in `authority-lost-npm-version-is-called-absent`
- **How it showed:** After a restore had lost the newest version of a crate, Cargo locked the one before. And `keel run` took 16 to 30 s for a project with a lost version.
- **Cause:** A file whose manifest was lost was left out of its listing. Work ahead of the installer waited a whole timeout for that manifest.
- **Fix:** A crate stays listed, with a dependency on a registry below `/dev/null`, at which Cargo fails. Files of PyPI, Maven and Go are listed bare. Work ahead of an installer looks at the marks after half a second. [npm is still open](../open/authority-lost-npm-version-is-called-absent.md).
- **Cost:** A range that the lost version satisfies fails until that is published again or revoked.
- **Test:** `tests/cluster/test_lost_bytes.py::test_cargo_does_not_go_back_from_a_lost_version`
- **Attempt to break:** None yet.

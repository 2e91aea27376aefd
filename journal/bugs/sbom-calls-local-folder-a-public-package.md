# sbom-calls-local-folder-a-public-package

- **Found by:** an independent tester.
- **How it showed:** A `file:` folder was listed as the registry's package of its name. After a stop of that, `keel check` refused keel's own bill.
- **Cause:** Every component got a package URL.
- **Fix:** A folder or a git commit has none, and has the property `keel:source`, which `keel check` heeds. Python's folders outside the project and its commits, which were left out, are listed so too.
- **Test:** tests/install/test_sbom.py::test_a_folder_is_not_called_the_registrys_package_of_its_name
- **Cost:** Their `bom-ref` begins with `source:`.

# run-renamed-builder-builds-stale

- **Found by:** an independent tester
- **How it showed:** In an outage, a copy of Go named `go-stable` built a revoked module from its own cache.
- **Cause:** The gate knew Go by its file's name.
- **Fix:** A program that is given one of Go's verbs is also known by the build information in its file.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_a_renamed_go_builds_nothing_in_an_outage
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

# run-yarn-project-needs-keel-home
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** what Yarn 4 had installed no longer ran once KEEL_HOME was gone, as in an image that was built with a cache mount.
- **Cause:** Plug'n'Play runs from Yarn's global folder, which is in the vetted one.
- **Fix:** with that linker Yarn gets the project's own cache, which the preloaded script judges. See [the
  design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_bystanders.py::test_a_plug_n_play_project_needs_nothing_of_the_vetted_folder
- **Cost:** each such project has its own copies, in `.yarn/cache`.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.

# run-pnpm-global-dir-keeps-revoked
- **Found by:** an independent tester of the clients, as a lead.
- **How it showed:** with a `global-dir` of the user's choice, pnpm 10's `install --global` kept a revoked dependency and exited 0.
- **Cause:** keel judged the global packages only below `PNPM_HOME`.
- **Fix:** it judges the folder that the option names, or else each that a variable or a setting names, and the usual one.
- **Test:** tests/installers/test_js_tools.py::test_pnpms_global_packages_are_judged_in_a_folder_of_the_users_choice
- **Cost:** a stopped package that was left in the usual folder also fails such an install, unless the option is used.
- **Attempt to break it:** held. An independent tester ran pnpm 10 with `--global-dir=` and a relative `--config.globalDir`: both exited 3. An install into
  the usual folder went ahead, as did removing the tool and installing again. pnpm 12 added another tool beside the stopped one and exited 0.

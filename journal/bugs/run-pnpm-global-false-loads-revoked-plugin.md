# run-pnpm-global-false-loads-revoked-plugin
- **Found by:** an independent tester of the fix for plug-ins.
- **How it showed:** pnpm 10's `install --global=false` ran a revoked plug-in and exited 0.
- **Cause:** keel takes `--global` with any value for a global command, which loads no plug-in.
- **Fix:** A command is global only if that switch is on.
- **Test:** tests/installers/test_js_tools.py::test_an_install_that_says_it_is_not_global_loads_no_stopped_plugin, which was an expected failure.
- **Cost:** None known.
- **Attempt to break it:** An independent tester found a regression. Any plain `false` on the line, or an earlier `--no-global`, made a global command count as the project's. So pnpm 10's `add -g --ignore-scripts false` was refused for the project's revoked package, and exited 0 with a revoked package that a Git dependency bundles. Now the last mention of the switch decides, with only the word after it: tests/installers/test_js_tools.py::test_a_command_that_stays_global_is_judged_by_the_global_folder failed before. The first fix's author then read that repair and tried 14 spellings on the parser alone, and found nothing. Plain global `add`, `install`, `update`, `ls`, `outdated` and `remove` worked with pnpm 10 and 12 in such a project; `root -g` did not, nor before ([run-pnpm-global-query-counts-project](run-pnpm-global-query-counts-project.md)).

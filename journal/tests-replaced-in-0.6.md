# Tests replaced in 0.6

## Refusals that became hand-overs

[The gate now mends these starts](settings-at-exec.md). Each test keeps its assertions of the refusal, in a sandbox where the gate cannot, and most also assert what happens outside one. Another engineer has checked them.

| Tests, in tests/installers | The refusal is now asserted |
|---|---|
| Those with `IN_SANDBOX` in test_lost_variables.py, and one each in test_install_ends.py, test_js_tools.py and test_sandboxes.py | In a sandbox that hides keel's CA |
| test_npm_uploads.py, one of Maven each in test_jvm_jobs.py and test_foreign_downloads.py, two in test_js_hooks.py, and one about an own proxy each in test_any_command.py, test_js_tools.py, test_own_proxies.py, test_past_the_hooks.py and test_uv_proxy.py | Below `unshare -rm` |

## Wheels that stay packed, and stamps that are sums

See [the entry](the-native-pass.md). Another engineer has checked them.

| Test | What has changed |
|---|---|
| `assert_refused` in tests/store/test_hostile_archives.py | For the two wheels with damaged contents it also places the wheel, since a file is now checked as it is inflated. The message and the empty store are still asserted. test_packed.py adds files that are skipped, only read, or put in a spare |
| Two tests of damage to the store in tests/install/test_whole_or_undone.py | Their wheel has a name that is not ASCII, so that it is still stored unpacked |
| tests/store/test_spares.py | `starts_with` takes the place of `path`, which layouts no longer have |
| tests/install/test_stamps.py | The same trees and changes, for stamps in place of lists of states |
| tests/client/test_turns.py | A turn is one connection, so it no longer says how many it takes |
| tests/store/fuzz.py | A plain wheel's files, as written to a folder, are compared with the Python reader's. Before, only its directory was |

## A starved fleet

`tests/known_bugs/test_saturation.py` passes since [this change](work-that-waiting-causes.md#a-starved-fleet). It compared waits with a timeout beside 90 busy loops, so it is now `python -m bench target starved`, which exits 1 on a refusal.
`tests/wire/test_dials.py` and `tests/mirror/test_starvation.py` assert the two causes by counts.

The listener in tests/client/test_listening.py now runs for 70 s before each story, since its second stream begins after a minute. The assertions are the same, and the story of frozen mirrors also runs on a young one. Another engineer has checked it.

## Install scripts without a second install

See [the entry](scripts-without-a-second-install.md). Another engineer has checked them.

| Test | What has changed |
|---|---|
| `_left_alone` in bench/js_trees.py | A second run may replace a package that has an install script. Before, the installer added those, which excused them by their dates |
| `test_scripts_are_left_to_the_installer` in tests/install/test_command.py | The wording of the line that it expects |
| `test_a_script_of_pnpms_leaves_the_tree_as_it_was_installed` in tests/install/test_known_settings.py | Under pnpm 11 and 12 it asserts that nothing is started. pnpm 11 is a new case |
| `test_a_binding_gyp_is_built_as_under_npm_ci_whatever_gypfile_says` in tests/install/test_installers_checks.py | It no longer accepts a hand-over, and so reaches the comparison after a second `npm install`, which rewrites the hidden lockfile |
| `faults_of` in bench/js_trees.py | "running it as `npm ci` does", which is said of the project's `preinstall`, is not taken for a hand-over. "running `npm ci`" still is |
| `test_pnpm_goes_on_in_a_project_of_its_global_virtual_store` in tests/install/test_pnpm_goes_on.py | It runs both in and outside of CI, where pnpm 10 itself lays the tree in the project |

## Python builds without a second install

See [the entry](building-beside-the-download.md). The first two are in tests/install/test_python_trees.py. Another engineer has checked them.

| Test | What has changed |
|---|---|
| `test_the_installer_builds_what_has_no_wheel_afterwards` | It sets `UV_NO_BUILD_ISOLATION` and `PIP_PRE`, so that the installer still builds. Its assertions are the same |
| `test_a_yanked_wheel_gives_way_to_the_sdist` | It asserts that keel has built the sdist, where it asserted that pip was started for that |
| `test_uv` in tests/install/test_left_out.py | It sets `UV_NO_BUILD_ISOLATION` where it expects uv to run, and then installs without that too. It checks the packages after each |

## The gate's table

See [the entry](verdicts-in-shared-memory.md). Another engineer has checked the first.

| Test | What has changed |
|---|---|
| `test_the_filter_pauses_just_the_listed_calls_in_each_abi` in tests/gate/test_loop.py | It also expects the pauses of `seccomp`, `prctl` and the calls that change mounts, and that marked calls pass |
| `test_a_python_that_drops_root_without_cap_sys_ptrace_opens_a_public_file` in tests/known_bugs | A plain file now opens. It loads a native library, which is still denied. An independent tester found that sound, but no test asserted the part that was fixed. `test_another_users_process_is_judged_without_the_right_to_trace_it` now does |
| `test_an_install_that_ended_before_an_outage_stays` in tests/known_bugs | It starts npm by its path, since by its name the bug is fixed. Another engineer has checked it |

## Choosing mirrors

See [the entry](one-policy-for-choosing.md). Both are in tests/client/test_slow_sources.py. Another engineer has checked them.

| Test | What has changed |
|---|---|
| The two tests of a large file and its region | Their file of 900 kB stayed in a slow region, which was the bug. It now has 64 MiB, and comes at 1 MB/s where it came at 50 kB/s. A new test has one of 2.5 MB leave within 1.5 s |
| `test_a_trial_of_a_distant_mirror_delays_none_of_a_neighbour_that_was_busy` | The busy neighbour also reports 30 downloads. Its assertions are the same. A new test has one with few come before the other region |

## A broken environment

`test_a_broken_environment_is_made_anew_and_another_folder_is_left_alone` expected a hand-over that [emptied the base Python](bugs/install-broken-venv-empties-base-python.md). It now expects a refusal there, and the same hand-over once the links are gone. Another engineer has checked it.

## A listener past frozen mirrors

`test_a_listener_finds_its_way_past_many_frozen_mirrors` waited 60 s for an agent's second stream, which now begins after 60 s, and so failed by chance. Its agent now starts with both. What it asserts, and its limits, are the same. Another engineer has checked it: an agent with one stream has that story in tests/client/test_listening.py.

## Only 0.5.0 runs beside this release

See [the entry](finishing-an-upgrade.md). The stored data of every release is still tested.

Another engineer has checked them. They are as strict, with one exception. `test_a_snapshots_stop_says_so_if_its_leader_cannot_name_the_builds` went with the mixed clusters, but its branch is still in `cli/targets.py`.
If neither a mirror nor the replicas can name a snapshot's builds, a stop is saved for the known ones, and exits 4. No test asserts that now. tests/faults/test_hindered_writes.py has that exit only for a release.

| Test, in tests/migration | What has changed |
|---|---|
| test_rolling.py, test_old_leader.py, test_new_intake.py, test_moved_replica.py, test_operating.py, test_too_old.py, test_under_load.py | The release that runs beside this one is 0.5.0. Those that expect format 6 run `finish-upgrade`. A new leader among old replicas now leads, where it gave way. A command of 0.5.0 that has waited exits 4, as it does under its own leader |
| The mixed clusters of test_format_4.py | Removed, since 666948e4 no longer runs beside this release. test_finishing.py has the election, for 0.5.0 |
| The known bug image-look-at-tag-loses-pulled-image | Now in tests/images/test_first_pulls.py, with named platforms, and with the check that no other is fetched |
| test_epochs.py, the cluster that 0.4.0 has restored | Its nodes are upgraded together, so no new mirror waits for a leader of 0.4.0 |

## Deep folders, archives at a plain address, and a hung shared cache

Another engineer has checked them. The deep folder's ordinary work is asserted in tests/gate/test_table.py.

| Test | What has changed |
|---|---|
| `test_a_file_whose_path_is_too_long_to_judge_is_refused_with_the_reason` in tests/gate/test_loop.py | It asserted [the bug](bugs/run-very-deep-folder-is-denied.md). It now also makes a `node_modules` there, and expects the same refusal |
| The two tests of `run-documented-refusals` in tests/known_bugs/test_run.py | Removed. Those in test_valid_work.py have the same two installs |
| The test of `shared-hung-folder-stalls-agent` in tests/known_bugs | It makes room, since erasing is fixed. That is now in tests/client/test_slow_shared_folder.py |

## A copy of a deleted version

| Test | What has changed |
|---|---|
| `test_a_python_package_runs_and_passes_the_check_until_it_is_stopped` in tests/deleting/test_installed_copies.py | It asserted [the bug](bugs/check-passes-other-code-of-deleted-version.md). As `test_a_python_package_runs_until_it_is_stopped` it expects exit 1, and 0 with the option. The rest is unchanged. An independent tester found it stricter |

## A stop during a build

| Test | What has changed |
|---|---|
| `test_a_stop_of_a_crate_that_is_already_compiled_ends_the_build` and `test_no_program_starts_below_a_cargo_once_the_gate_hears_of_such_a_stop` in tests/cargo/test_cleared_crates.py, and the known bug's test | The second set a field of the gate's that has gone. tests/installers/test_late_stops.py has `cargo build`, `cargo run` from vendored sources and a Cargo started by its path. Each also asserts that no program was linked. An independent tester found them stricter, but for the stop's reason, which they now assert again. `cargo run` is tested only from vendored sources, and that a second start is denied too is no longer asserted for Cargo |

## The proxy

| Test | What has changed |
|---|---|
| `test_an_encoded_plain_answer_counts_by_what_it_decodes_to` in tests/installers/test_other_sites.py | Its two cases are now one test, with three more codings. An independent tester found it as strict |
| `test_a_garbled_handshake_gets_an_alert` in tests/agent/test_tls.py | It asks less. The agent's own TLS transport [is deleted](each-installer-beside-its-floor.md), and asyncio's closes the connection with no alert. As `test_a_garbled_handshake_ends_the_connection` it expects the error and the end. An independent tester agrees that it asks less: the client loses the alert, and is still refused |

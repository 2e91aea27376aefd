# Code of unknown origin

## The problem

A revocation of a digest finds only what can be tied to those bytes. pip notes no digest for a wheel from an index or a folder, so a package that keel could not identify was judged by its name and
called verified. Four bugs had that cause: `install-verifies-beside-importable-revoked`, `check-passes-linked-namesake-wheel`, `check-passes-build-of-revoked-sdist` and
`run-unlisted-local-archive-installs`. Three had been given up, each since its fix also refused some sound case. This entry takes the other side of that trade: where a sound case and a leak
look alike, keel refuses and names the option.

## The rule

A package needs a digest that the catalog lists, keel's record of having built it, or files equal to the catalog's. `keel install` and `keel run` refuse any other with exit 5, and `keel check` exits 1.
`--allow-unknown-files` passes it unless it is stopped. Running what is installed is never denied for its origin.

These work with no option, and each has a test: a fresh environment's pip, an editable project, a source folder, a git dependency, a wheel or tarball that was built under `keel run` (in the same command or an earlier
one, also after a copy), an sdist that was built under keel, a repacked copy of a listed wheel, and a public package that was installed without keel.

These now need the option: an archive that was built without keel or on another machine, a compiled build of an sdist without keel, a distribution's patched packages, and a package that was edited before keel first saw it.

## Telling a build from a copy

The earlier attempt refused every wheel that its installer had not just written, and so refused `uv build` followed by an install.

| Option | Why not, or why |
|---|---|
| Pause each open that creates a file | It would add a pause for every file that an installer writes, and says only who wrote, which still needs the next rows |
| Whatever was written below the gate counts as built | `cp` and `curl` would make anything known |
| The same, less the digests that the gate has seen being read | A download is never read |
| Keep the times at which builders ran, and compare an archive's date | No search is needed, but on a machine with many jobs some builder always runs, and a copy loses the date |
| **Follow builders, and hash the packages that are new when one has ended** | Chosen |

The gate already sees each program start. It looks for ended builders before it lets the next program start, so `uv build; cp other.whl dist/` cannot slip in, and no thread has to wait for an exit.
A builder is known by a word such as `build` or `pack`, and its output by searching. No option of any builder is listed. One that keel does not know costs a refusal, not a leak.
A process that writes an archive into the same folder while a builder runs is taken for that builder.
An independent tester made builds with `npm pack other.tgz`, and with an `npm run build` that only copied, where keel's own launcher was the Python with that word. Both are refused now.

## Refusing at the open, and again at the end

Only an installer is refused, since `cp`, `twine` and a virus scanner must read such files. It is refused at the open, before an sdist's build or a tarball's script can run. uv installs a wheel a second time from its cache
without opening it, and an installer may be unknown to keel, so what was laid from an unknown digest is also refused at the end. `uv run` opens a project's path wheel only to read its metadata, and may, if that wheel is installed.

Without the gate no build is seen, so there a wheel that was just built needs the option too. Passing every local archive there would have kept the bug.

## Maven repositories and Go proxies that are folders

At first these were judged only for stops, since nothing recorded their builds. They are now vetted as cached downloads are, but intake admits upstream's file only if it has the same bytes.

- **Which files.** Refusing each jar that lies as in a repository would refuse test data, which Maven's JVM copies too. Maven copies what it resolves from a folder among its private downloads, so a file
  there that the agent never served is exactly such a one. Gradle reads in place, so its init script names the folders. `mavenLocal()` is left out: `mvn install` is the user's own word for a jar.
- **Builds.** Following builders, as above, waits for their end, and Gradle's daemon does not end. But a build reads the jar that it publishes, and the gate is asked then. So a jar below `target` or `build` that is younger
  than the Maven or Gradle which reads it counts as built. A jar that is copied there while a daemon runs counts too. A build into another folder needs the option.
- **Go** was first denied the unpacked sources. Its index in `GOCACHE` keeps such an error, so the build went on failing after an import. It is now denied the zip in the folder. So a module that the option has let in stays.
- **The option** is read from the reader's own variables. A daemon keeps those of its start, so commands with the option have daemons of their own.

## Comparing files

- The earlier patch compared RECORD with RECORD. pip copies a wheel's RECORD unchecked, so a wheel with an edited module and its old RECORD passes that. The installed files are hashed instead. The catalog's side is its RECORD, from the
  last 4 MiB, and the whole wheel only if that differs.
- Hashes are compared as sets. Paths would need each installer's rules for `.data` folders and each backend's for `src/`, and sets let a pure build be matched with its sdist.
- Python's own pip is compared with the wheel in `ensurepip`, since Debian patches it and a cluster may have no upstream. There RECORDs are compared, because every fresh environment would pay for the hashing.
- A pip that was upgraded without keel, as by `venv --upgrade-deps`, refused every `keel install` on a cluster with no upstream. Two outside checks showed it, whose environments have a current pip.
  It now stays with a warning, if neither the catalog nor an upstream has that release and it has laid nothing outside `pip/`. Nothing of it then runs unless somebody starts it, which the rule never denied. That exemption [was taken back](bugs/install-unlisted-pip-is-judged-by-name.md), for the loss that is named below.
  `keel check` still reports it. setuptools is not passed so, since it has a `.pth` file and builds import it.
  An independent tester checked this. Other programs load entry points, as pytest does its plug-ins, so a pip that has any but commands is now refused too. And `keel install` itself starts that pip when it hands over.
  It did so before too, but then exited 5. So one loss remains: if only the digest of that pip's wheel is revoked, and no catalog or upstream has the release, the install now exits 0 with the warning. Revoke it by name.
- The first version refused valid work, which older tests showed: a package that an install script had made, a module folder that links to a checkout in the project, and a script whose first line was `#!python -E`. All pass now.
- An install remembers each package by its inode and date, and so compares it once. The check always compares.
- A package with other files than the listed wheels counts as the sdist. So a revoked sdist's build is denied below the gate. That comparison happens only where an sdist is stopped.

## Private names

An install that had intake list unknown packages once sent private names upstream. Now it asks for a project only if upstream's own list of names has it, which intake already reads for another purpose. The request has a
prefix that an earlier intake cannot parse, so that one answers "absent" and asks nobody: no format changes.
A private name that a stranger has registered is asked for.

npm's registry has no such list, nor do some proxies. At first nothing was asked there, and three checks of earlier bugs failed on valid work: a vendored copy of a public tarball, a public wheel in a
workspace, and public packages that pip had installed without keel. Now such an upstream is asked for a local archive's name unless that has a scope or a local label, and for an installed Python package only if the project's lists name it or a
known package needs it, with no other index in the settings. So the name of an unscoped private tarball reaches it, unless that name is reserved.

A first version admitted upstream's file in order to compare a local archive with it, which [ties the name to that upstream](comparing-without-admitting.md). Now a package with a known digest has a file admitted only if
that has the same bytes. One without a digest can be compared only with admitted bytes, so there the stranger's file is still admitted.

## Cost

Before and after, alternately on a busy machine (load 65 on 32 cores), in ms: the median of six warm runs, and the worst.

| | Before | After |
|---|---|---|
| `keel install` beside six staying packages and a seeded pip | 101 (131) | 116 (142) |
| The same, the first time, when it compares them (one run) | 102 | 162 |
| `keel run -- true` | 142 (146) | 143 (163) |
| `keel run` of a script that starts 200 programs | 674 (1,001) | 678 (904) |
| `keel run` of one that writes and starts 50 scripts | 346 (381) | 611 (691) |
| `keel run -- uvx` of a cached tool with 5,000 files | 359 (392) | 390 (446) |

So each new program costs about 5 ms, which is one question to a mirror. `keel check` of 69 npm packages that Yarn 1, Yarn 4 or Bun had installed took 1.1 to 1.3 s and passed, as did Flask after pip or uv without keel.
Large environments were not timed.

## Tests that changed

About 40 tests installed an unlisted local archive, most of them in order to revoke it by its digest afterwards. They now pass the option, through `Trial.allow_unknown_files`, and ask the same as before. Four expected an unknown
package to pass, and now expect the refusal and then a pass with the option: three in `tests/intake/test_check_as_install.py`, and `test_the_name_of_a_private_package_that_stays_does_not_go_upstream`. They still assert that upstream hears no name.

Eleven outside checks of earlier bugs install such an archive too. The first ten passed with the option set for every command, and the last was not tried so. Their successors are:

| Check | Successor |
|---|---|
| run-gate-forgets-stops | `test_ended_holds.py::test_a_stop_by_digest_is_still_known_without_fresh_metadata` |
| run-busy-catalog-hides-stop-from-gate | `tests/gate/test_busy_catalog.py`, with `test_any_program.py::test_a_stop_that_arrives_during_the_command_counts` |
| run-own-cache-runs-wheel-revoked-by-digest | `test_install_ends.py::test_uv_runs_no_wheel_with_a_stopped_digest_from_a_cache_of_its_own` |
| run-unpacked-copy-outlives-digest | `test_install_ends.py::test_what_came_from_a_local_tarball_is_stopped_with_that_tarballs_digest`, and the next |
| run-uv-keeps-linked-wheel-revoked-by-digest | `test_past_the_options.py::test_a_wheel_that_uv_took_from_a_deleted_folder_is_found_by_its_digest` |
| run-uv-misreads-local-paths, run-uv-links-in-project-folder | `test_unknown_archives.py::test_the_option_passes_no_stopped_wheel_however_it_is_named` |
| run-workspace-hides-revoked-tarball | `test_unknown_archives.py::test_nor_a_stopped_tarball_that_only_a_workspace_names` |
| run-yarn-pnp-runs-revoked-tarball | `test_failing_closed.py::test_plug_n_play_loads_no_tarball_that_is_stopped_by_its_digest`, and the one before |
| report-check-needs-upstream | `test_check_files.py::test_a_finding_needs_no_upstream` |
| stop-revoke-after-feed-hold-misses-bytes | `test_digests.py::test_a_revocation_after_a_feeds_hold_stops_a_local_copy_with_another_name` |

# run-left-out-package-refuses-yarn-4
- **Found by:** an independent tester of the clients.
- **How it showed:** `yarn install` with Yarn 4 exits 3 for a stopped optional package of another platform, which it would not install.
- **Cause:** keel goes by Yarn's options alone.
- **Attempt:** keel let it start if the lockfile's `conditions` named another platform. But it reads `!os=win32` as `os=win32`. With Plug'n'Play, a
  project's own cache, an unplugged package that was not yet built and no .pnp.cjs, Yarn then ran a revoked package's script before keel exited 3.
  The change was undone. Another try must keep the `!`, and mind that Yarn fetches a package of any platform unless it is optional.
- **Status:** open. Move the lockfile off the release.
- **Test:** tests/known_bugs/test_run_js.py::test_yarn_4_installs_beside_a_stopped_package_for_another_platform, and for the attempt
  tests/installers/test_js_left_out.py::test_yarn_4_runs_no_script_of_a_stopped_package_that_excludes_another_platform
- **Attempt to break it:** An independent tester read the undoing, and ran the tests of Yarn 4 and Bun with packages of other platforms. It held: Yarn is refused before the script runs, and Bun still goes ahead.

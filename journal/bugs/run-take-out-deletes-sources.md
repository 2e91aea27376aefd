# run-take-out-deletes-sources
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** a script restored the node_modules of a library that lay in `packages/node_modules/lib` or `node_modules/lib`. One package in it
  was revoked, and keel deleted the whole library with the user's sources. 0.3.0 did not have this.
- **Cause:** a package that enclosed a stopped one went too if its folder had a new date, which any new entry gives it.
- **Fix:** an enclosing package goes only if an installer has noted it. No package goes that has a file from before the command, or that a link leads
  to outside a store. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_the_sources_around_a_stopped_package_stay_when_it_is_taken_out
- **Cost:** an enclosing package that stays lacks its dependency until it is installed again.
- **Attempt to break it:** An independent tester restored a revoked package into scoped and nested libraries of the user's, also with `chmod -R` or
  `touch` afterwards. The package was taken out each time, and no source was lost.

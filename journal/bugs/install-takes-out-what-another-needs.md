# install-takes-out-what-another-needs

- **Found by:** an independent tester.
- **How it showed:** `keel install -r dev.txt` took out a stopped package that another installed package required, and said "Verified".
- **Cause:** The repeated install's success was taken for proof that nothing needs it, and that never read the packages that stay.
- **Fix:** Their `Requires-Dist` is read before the repeated install commits, or after its installer. If one names the package, under any extra or marker, it is put back and the install exits 3. An install that replaces the one that needed it still goes through.
- **Test:** tests/install/test_failures.py::test_a_stopped_package_that_another_needs_is_not_taken_out
- **Cost:** A stopped package that only an unused extra names has to be uninstalled by hand.

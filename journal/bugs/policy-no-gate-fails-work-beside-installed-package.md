# policy-no-gate-fails-work-beside-installed-package

- **Found by:** an independent tester
- **How it showed:** `keel run --no-gate -- npm install other` exited 3, and named a package that had been installed before the policy.
- **Cause:** `require_clear` goes by the date of the whole tree, which any neighbour renews.
- **Fix:** The package's own folder must be new too, and not just its tree. A command that dates that folder anew, as `chmod -R` does, still counts as an install.
- **Test:** tests/policy/test_commands.py::test_without_a_gate_it_refuses_a_new_install_from_a_folder_and_spares_an_old_one
- **Status:** Only narrowed. [Still open](../open/policy-no-gate-fails-work-beside-installed-package.md): `chmod -R` counts as an install.

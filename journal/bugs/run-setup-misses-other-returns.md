# run-setup-misses-other-returns

- **Found by:** an independent tester of the fixes to `keel run`'s launcher
- **How it showed:** After `keel setup`, a script that sources a .bashrc with `if [[ $- != *i* ]]; then return; fi` on several lines, or with `case "$-"`, was not protected.
- **Cause:** Only Debian's `case` and the forms with `&&` or `||` were recognised.
- **Fix:** Any `if` or `case` on `$-` or `PS1` that returns within eight lines counts.
- **Test:** tests/installers/test_setup.py::test_a_shell_that_leaves_its_bashrc_early_is_protected
- **Cost:** A return on another condition, such as `[ -t 0 ]`, is still not recognised.
- **Attempt to break it:** an independent tester set up and undid seven forms of .bashrc. One was left unprotected, which is run-setup-misses-return-after-function.

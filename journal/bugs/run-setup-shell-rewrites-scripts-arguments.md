# run-setup-shell-rewrites-scripts-arguments

- **Found by:** an independent tester.
- **How it showed:** `./retry.sh npm ci` got other arguments if its interpreter had an option.
- **Cause:** Each word after an option could be its value, so the script's first argument was taken for the program.
- **Fix:** `gate/interpreters.py` knows which options take a value or give code.
- **Test:** tests/installers/test_own_scripts.py
- **Cost:** After an option of Node's whose separate value is not in that list, an installer is not recognised by its name.

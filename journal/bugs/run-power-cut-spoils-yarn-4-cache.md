# run-power-cut-spoils-yarn-4-cache

- **Found by:** an independent tester
- **How it showed:** An emptied zip in Yarn 4's private cache failed every later install of its package.
- **Cause:** A new agent checked the last files of other installers only.
- **Fix:** It tests those zips too.
- **Cost:** Not measured.
- **Test:** tests/installers/test_power_cuts.py::test_yarn_keeps_a_whole_zip_and_fetches_an_emptied_one_again
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

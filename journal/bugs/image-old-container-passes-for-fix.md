# image-old-container-passes-for-fix

- **Found by:** the author of the feature
- **How it showed:** containerd restarted an old container of a stopped image, once a fix with the same layers had its name.
- **Cause:** containerd keeps only a name and layers with a container.
- **Fix:** The agent remembers when each image got its name, and the hook takes the one that had it when the container was made. A note for each container was weighed, and would have needed pruning. This keeps one for each move of a name, and covers containers that never started.
- **Cost:** not measured
- **Test:** tests/containers/test_runtimes.py::test_an_old_container_stays_down_after_a_fix_of_only_the_configuration
- **Attempt to break:** An independent tester only read it.

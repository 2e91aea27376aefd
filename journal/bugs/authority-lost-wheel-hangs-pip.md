# authority-lost-wheel-hangs-pip

- **Found by:** an independent tester
- **How it showed:** pip waited 109 s for a lost wheel, and blamed the network.
- **Cause:** The marks were read only after the whole timeout, when pip had given up.
- **Fix:** The agent reads them as soon as a file's metadata is slow, and refuses. `keel run` also names a lost file that a listing has left out. pip retries, and took 40 s.
- **Cost:** None known; not measured.
- **Test:** tests/cluster/test_lost_bytes.py::test_pip_is_told_that_the_wheel_which_it_chose_is_lost
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

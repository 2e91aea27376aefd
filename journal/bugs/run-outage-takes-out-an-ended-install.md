# run-outage-takes-out-an-ended-install

Under `keel run -- sh -c "npm install && long tests"`, an outage during the tests made the command exit 4, and took out every package. The end of the outer command asked for a fresh verdict on all that was laid below it.

It now spares what a nested command has laid and found clear, if that has not changed since. `tests/installers/test_outages.py` has the test.
An installer that the script starts by its path needed [a fix of its own](run-late-outage-takes-out-earlier-install.md).

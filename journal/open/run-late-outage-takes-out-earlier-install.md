# run-late-outage-takes-out-earlier-install

- **Found by:** an independent tester. fe2154ce does the same.
- **How it shows:** `keel run -- sh -c "/usr/bin/npm install && npm test"` installs with fresh metadata, and an outage outlasts the beat during the tests. At the end keel exits 4 and takes every package out, each with a copy.
- **Cause:** What a command has laid is judged when the whole command ends, and then nothing can be judged.
- **A fix:** Judge it when each installer ends, and at the command's end only what has been laid since. That is [built for an installer that is started by its name](../bugs/run-outage-takes-out-an-ended-install.md).
- **Test:** `tests/known_bugs/test_outages.py`

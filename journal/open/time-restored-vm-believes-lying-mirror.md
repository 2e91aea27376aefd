# time-restored-vm-believes-lying-mirror

- **Found by:** an audit of the caveats in the manual
- **How it shows:** A machine that is restored with its memory, so that both of its clocks have stood still, installs a revoked file from a mirror that replays old answers, over 90 s after the revocation.
- **Why it is open:** No fix keeps both P3 and P5. That machine sees exactly what a sound one sees at an honest mirror that has just lost the replicas and the signers: a beat that is fresh by its clocks, and no signed time. P5 has that one install. Requiring a signed time for each install would end installs at once in every such outage.
- **Test:** `tests/known_bugs/test_core.py`

# fleet-saturated-installs-fail

- **Found by:** an independent tester
- **How it showed:** With 21 nodes on one core beside 90 busy loops, a third of 40 fresh fetches exited 4 after their whole timeout.
- **Cause:** A starved mirror took its own delays for its peers' failures. Each timeout cancelled a handshake and began another, and its polls used up its share of the core.
- **Fix:** A handshake outlasts its request, and a starved process's timers run slower ([design](../work-that-waiting-causes.md#a-starved-fleet)).
- **Test:** tests/wire/test_dials.py and tests/mirror/test_starvation.py. The whole case is `python -m bench target starved`.
- **Cost:** A starved mirror notices a frozen peer up to 20 s later.
- **Tried before:** A longer wait for the time alone left 14 of 40 failing, and 15 with fewer hedges too.

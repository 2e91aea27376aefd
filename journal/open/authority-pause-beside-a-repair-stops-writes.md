# authority-pause-beside-a-repair-stops-writes

- **Found by:** a review of the specifications
- **How it shows:** With one of three replicas down, a pause of another's machine for over 0.9 s stops all writes, until the third returns or an operator runs `keel vouch`.
- **Why it is open:** A pause cannot be told from a restore with memory, after which going on could lose a saved write. See [missed time](../missed-time.md). Five replicas allow one pause beside one repair.
- **Test:** `tests/known_bugs/test_nodes_open.py`

# time-restored-vm-believes-lying-mirror
- **Found by:** an audit of the caveats in the manual
- **How it showed:** A machine that was restored with its memory installed a revoked file from a mirror that replayed old answers.
- **Cause:** A mirror's unsigned date counted as the answer that each install needs.
- **Fix:** Only [a signed time](../a-signed-time-for-each-install.md) does, unless the machine has `trust-clock`.
- **Test:** tests/faults/test_restored_machines.py
- **Cost:** An install with no signer and no majority of replicas in reach of its mirrors is refused as stale.

# authority-old-majority-says-nothing

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Three replicas on older disks signed again, and a revoked file installed with a clean
  status.
- **Cause:** What their markers proved was only logged.
- **Fix:** A recovery without a trusted majority that ends below the marker raises the alarm
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_replicas_whose_markers_prove_a_loss_sign_nothing
- **Cost:** Such replicas, and a lone one, sign nothing until `keel repair`.
- **Attempt to break it:** An independent tester ran about 50 documented restores on real clusters of one
  and three replicas, upgraded from 0.3.0, among random kills, power cuts, lost disks, key rotations and
  backups. None left an alarm. A leader that loses its disk with an unconfirmed write, while the others
  reboot, [does raise one](../never-lose-by-recovering.md#what-a-second-look-found).

# node-takes-another-clusters-data

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After a second `keel deploy` onto the same folders, a token of the old cluster published
  in the new one.
- **Cause:** Nothing in a data folder named its cluster.
- **Fix:** The folder has the cluster's id. An older one is judged by its last beat's signatures
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_no_node_starts_on_another_clusters_data
- **Cost:** A new small file in each data folder.
- **Attempt to break it:** An independent tester ran about 50 documented restores on real clusters of one
  and three replicas, upgraded from 0.3.0, among random kills, power cuts, lost disks, key rotations and
  backups. The new check refused nothing valid. This bug's own steps were not varied.

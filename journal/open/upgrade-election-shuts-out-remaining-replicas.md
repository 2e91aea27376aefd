# upgrade-election-shuts-out-remaining-replicas

Once a bare majority has left 0.4.0, an election takes the catalog to format 5, and the other replicas stop until they are upgraded.

A leader of this release cannot write the format of 0.4.0. So while the old leader stalls, its successor must either migrate or write nothing. These were weighed by reading, and none was built:

| Option | Against |
|---|---|
| Migrate only once every replica reads the format | If the last old replica dies, nothing can be revoked after one failure instead of two |
| Give way for a while if an old replica was lately in touch | It delays revocations, and a longer stall ends as now |
| Write the old format until all are upgraded | It is the only whole fix, and needs every rule of 0.4.0 beside today's |

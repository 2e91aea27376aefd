# node-damaged-catalog-needs-a-supervisor

A review of the specifications found this admitted: damage can crash LMDB, and only a supervisor starts the node again.
Both ways of running a cluster bring one. `keel deploy` writes systemd units, and `keel up` starts each node below a guard.
In one trial, a running mirror's catalog was cut to four pages under `keel up`, and a fetch through it then succeeded. tests/faults/test_catalog_damage.py has such cases.
A node that is started by hand, with no supervisor, stays down after the crash.

# run-no-gate-static-parent-installs-revoked

After `keel setup --no-gate`, a static program starts an installer with an empty environment, and that installs a revoked local wheel with exit 0.

No fix exists without the gate: [nothing of keel's is left in either process](../handing-installers-over.md#what-cannot-be-handed-over). The default, with the gate, refuses it, and `require-gate` forbids the option.

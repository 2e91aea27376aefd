# policy-no-gate-fails-work-beside-installed-package

[Narrowed](../bugs/policy-no-gate-fails-work-beside-installed-package.md): installing a neighbour no longer counts. But without the gate, only its folder's ctime tells that a package is new, and `chmod` renews that. No fix was tried.

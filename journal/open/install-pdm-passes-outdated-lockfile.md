# install-pdm-passes-outdated-lockfile

[Narrowed](../bugs/install-pdm-passes-outdated-lockfile.md): an outdated lockfile is refused. The tester's other two cases are left. A revoked package is not installed, but the exit code is PDM's 1. And where it is already installed, `pdm sync` ends with 0.

PDM is no `Installer` of `toolchains/pypi`, so neither its refused download nor the tree that it leaves decides the exit code. Poetry is one, and exits 3 in each case. Making PDM one was not tried.

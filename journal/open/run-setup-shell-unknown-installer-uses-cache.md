# run-setup-shell-unknown-installer-uses-cache

In a `keel setup` shell, a renamed uv installed a revoked wheel offline from its own cache.

**Narrowed.** The library now knows uv, Bun and the native pnpm by a text in their files, and hands them over under any name.
It searches only a program of 8 MiB or more that has one of their verbs among its arguments, and is neither Go's nor an interpreter. The time was not measured.
The tests are in tests/installers/test_trigger.py, from `test_a_renamed_uv_takes_nothing_revoked_from_its_own_cache` on.

**Still open** for any other installer with a cache of its own, such as a renamed copy of Yarn's script. It asks the proxy for nothing, so only the gate could see it.
Handing over every program has the costs [that were measured for static ones](run-setup-shell-static-parent-installs-revoked.md).

# prune-misses-use-from-caches

[Narrowed](../bugs/prune-misses-use-from-caches.md) to a use that sends nothing to any node, such as `keel fetch` from a machine's cache. Installs count through their reports.

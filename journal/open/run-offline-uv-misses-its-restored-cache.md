# run-offline-uv-misses-its-restored-cache

[Narrowed](../bugs/run-offline-uv-misses-its-restored-cache.md) to a cache with a built wheel. keel cannot tell [what has made](../what-has-made-a-build.md) that wheel, so it gives uv its own cache instead. uv then misses the plain wheels too, although the gate could vet those.

Keeping the cache and denying only its built wheels would narrow it further. That was not tried.

# run-stop-empties-pdm-environments

An independent tester found it. With `install.cache`, PDM links an environment's files into its cache. keel has moved that cache, and a stop erases it.

No fix has been tried in code. PDM 2.30.1 has no variable for `install.cache` or `install.cache_method`, so keel cannot ask for copies as it does of uv.
Leaving the cache where the user has it would put its packages out of a stop's reach. Replacing the links with copies would help `keel install`, but not `keel run`.

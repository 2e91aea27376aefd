# run-unknown-installer-skips-dead-index

- **How it showed:** A program with pip inside it installed a stranger's package of the same name while the team's index was down, if only an option named that index.
  The kind was wider. With the address in the program's own code, the proxy passed the team's index on unread, so a live index or a live page of links let the namesake in too.
- **Cause:** keel told an installer by its command line.
- **Fix:** A request says who is asking. `PIP_PROXY` has a login, which pip sends even where it only opens a tunnel. The hook adds it under `--isolated`, and over plain HTTP pip's user agent is enough.
  Such a connection is treated as pip's, and the program's other connections stay its own. Another installer counts where it accepts `application/vnd.pypi.simple` at an address that its command, variables or settings name.
  A program that already has the public listing could take the namesake from its cache, so only then is it ended.
- **Found on the way:** The step that meets an installer past its shim, and that ties a request to its install, was a middleware which proxied requests never reached. It now runs for them, less its check of npm's and Python's caches, which emptied one under a running Yarn.
- **Not chosen:** Taking every request with that `Accept` for an installer's. A script's curl that asks the team's index whether a version exists would be answered from the catalog.
- **Where it ends:** An installer that is no pip, and has its index only in its own code, is [a program that ignores the proxy](../../docs/installers.md#where-the-guarantee-ends) as far as that index goes.
- **Test:** tests/intake/test_embedded_installers.py

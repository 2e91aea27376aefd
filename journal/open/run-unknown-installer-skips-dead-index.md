# run-unknown-installer-skips-dead-index

A program with pip inside it installs a stranger's package of the same name while the team's index is down, if only an option names that index. So it does for a page of links. pip by itself is refused, and so is this program if a variable or a settings file names the index.

It was found while testing [run-other-install-lifts-unknown-installers-refusal](../bugs/run-other-install-lifts-unknown-installers-refusal.md).

**Cause:** an unknown program's option may name any kind of registry. `_names_a_project` in `agent/proxy/routing.py` therefore takes such a host for an index only if it lists the project, and takes "could not look" for "no".

**A fix should exist, and has not been tried:** a request that accepts `application/vnd.pypi.simple` says by itself that its host is a Python index.

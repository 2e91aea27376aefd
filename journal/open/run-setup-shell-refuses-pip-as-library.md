# run-setup-shell-refuses-pip-as-library

In a `keel setup` shell, an installer that cannot hand itself over is refused.

**[Narrowed](../bugs/run-setup-shell-refuses-pip-as-library.md):** a program that calls pip's `main` now installs.

**Still open** for a Python that does not load keel's hook, as under `-I`; for a pip in a zip, as in `get-pip.py`; for other ways into pip than `main`; and for a static uv that the shell itself starts by its path.
Without the refusal, these could install a stopped local wheel, since the shell has no gate.

# run-setup-shell-refuses-pip-as-library

Under `--no-gate`, an installer that cannot hand itself over is refused.

**[Narrowed](../bugs/run-setup-shell-refuses-pip-as-library.md):** a `keel setup` shell is below the gate, and refuses none of these. Without the gate, a program that calls pip's `main` installs, also under `-I`.

**Still open** without the gate, for a pip in a zip, as in `get-pip.py`; for other ways into pip than `main`; and for a static uv that the shell itself starts by its path.
Without the refusal, these could install a stopped local wheel.

# run-setup-shell-refuses-pip-as-library

Under `--no-gate`, an installer that cannot hand itself over is refused.

**[Narrowed](../bugs/run-setup-shell-refuses-pip-as-library.md):** a `keel setup` shell is below the gate, and refuses none of these. Without the gate, a program that has pip inside it installs, also under `-I`, by pip's own command classes, and from a zip as in `get-pip.py`.

**Still open** without the gate, for a static uv that the shell itself starts by its path. Nothing of keel's runs in either process.
Without the refusal, it could install a stopped local wheel.

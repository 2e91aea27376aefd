# gateway-is-passed-by-locked-addresses

A review of the manual found it, and it is open. With only a gateway's address as its index, `uv sync --frozen` installs a revoked wheel from the address in `uv.lock`.

The installer sends the gateway no request, so nothing that the gateway answers can help. The settings that the gateway hands out could name a dead proxy, which would also end git dependencies and downloads of Python.
A real fix has the gateway act as a proxy with a CA of its own, as the agent does, which every such machine would have to trust.

Test: `tests/known_bugs/test_rights_open.py`.

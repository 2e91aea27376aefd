# install-refuses-own-pip-of-linked-python

- **Found by:** an independent tester
- **How it showed:** After `python3 -m venv .venv` through a link, `keel install` exited 5 for pip.
- **Cause:** `_is_seeded` looks for `ensurepip` beside the `home` in `pyvenv.cfg`, which is the link's folder.
- **Fix:** None yet. It is [open](../open/install-refuses-own-pip-of-linked-python.md).
- **Test:** tests/known_bugs/test_remainders_installs.py::test_the_pip_that_a_linked_python_brings_along_is_accepted, which is expected to fail

# install-refuses-own-pip-of-linked-python

`_is_seeded` looks for `ensurepip` beside the `home` in `pyvenv.cfg`, which is the link's folder.
0.6.0 passed such a pip with a warning.

The tester [who found it](../bugs/install-refuses-own-pip-of-linked-python.md) proposed to look beside the real path of the environment's Python too. That was not tried.

# install-refuses-own-pip-of-linked-python

- **Found by:** an independent tester.
- **How it showed:** `keel install` exited 5 for the pip of a fresh environment, if Python was started through a link in another folder and no upstream had that pip. It came with a fix since 0.6.0.
- **Cause:** ensurepip's wheels were looked for only beside pyvenv.cfg's `home`, which is the link's folder.
- **Fix:** They are also looked for beside the real Python.
- **Test:** tests/install/test_unknown_origin.py::test_so_does_that_of_a_python_that_is_linked_from_another_folder
- **Cost:** None.

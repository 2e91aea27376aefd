# install-scripts-see-the-replaced-packages

`keep_for_undoing` keeps what was replaced inside the tree until the scripts have ended.
0.6.0 did not have it.

The tester [who found it](../bugs/install-scripts-see-the-replaced-packages.md) proposed to keep it outside the project, or as one file, and never to keep a stopped package there. That was not tried.

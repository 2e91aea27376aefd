"""The suffixes of a .dist-info while `keel install` takes its files out or puts them in.

Installers do not see it then, and `keel check` and the gate do.
"""

GOING, COMING = ".keel-old-info", ".keel-new-info"

"""Holds unless a start script below `keel run` does not apply its default for an empty
LD_LIBRARY_PATH, so its program does not find its libraries.

Control: the same script works without keel.
"""

from lib.install_kit import write
from lib.product import run_check
from lib.reportkit import site

PROGRAM = "#include <unistd.h>\nint own(void);\nint main(int c, char **v) { own(); execv(NODE, v); }\n"
BUILD = r"""mkdir lib bin; echo 'int own(void) { return 0; }' | gcc -shared -xc - -o lib/libown.so
gcc -DNODE=\"$(command -v node)\" node.c -Llib -lown -o bin/node"""
SCRIPT = "export LD_LIBRARY_PATH=${LD_LIBRARY_PATH:-$PWD/lib}; bin/node -v"


def check(lab):
    with site(lab) as here:
        project = write(here.project("npm"), {"node.c": PROGRAM})  # a Node that needs a library of its own
        here.run("sh", "-c", BUILD, cwd=project, keel=False).ok("cannot judge")
        here.run("sh", "-c", SCRIPT, cwd=project, keel=False).ok("cannot judge: without keel")
        here.run("sh", "-c", SCRIPT, cwd=project).ok("under keel")
    return "it found its library"


run_check(check)

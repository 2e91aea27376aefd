"""Only bytes that the catalog lists run from keel's caches (P1).

The trigger: a tree of npx's is restored into the private cache with one more file, lib.js, which Node prefers to the package's
lib/index.js. `npx` runs it, exit 0.
The cause: `_is_edited` (agent/copies.py) compares only the files that the archive has.
Control: with the same code in lib/index.js, it does not run.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import RAN, bench, ran, show
from install_kit import npm_package
from product import require, run_check

RESTORE = f"""cd "$KEEL_HOME/run/caches/vetted/npm/npm"; mv _npx "$HOME/saved"
echo 'console.log("{RAN}")' > "$(echo "$HOME"/saved/*/node_modules/tool)/$0"
cp -a "$HOME/saved" _npx
"""


def check(lab):
    files = {"cli.js": "#!/usr/bin/env node\nrequire('./lib')", "lib/index.js": "// nothing\n"}
    with bench(lab, npm_package(lab.folder(), "tool", files=files, bin={"tool": "cli.js"})) as here:

        def runs(file):
            machine = here.machine()
            machine.run("npx", "-y", "tool", cwd=lab.folder()).ok("cannot judge: the first run")
            machine.stop_agent()
            machine.plain("sh", "-ec", RESTORE, file).ok("cannot judge: restoring")
            return ran(show(file, machine.run("npx", "-y", "tool", cwd=lab.folder())))

        require(not runs("lib/index.js"), "cannot judge: the control")
        require(not runs("lib.js"), "the added file ran")
    return "it did not run"


run_check(check, setup=False, limit=280)

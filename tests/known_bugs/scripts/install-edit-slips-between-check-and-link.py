"""Holds if an edit in one tree never reaches another that is being installed at that moment
(INS-4).

One job appends to a file of its tree and then deletes that file, while a second job installs the
same package. keel checks a stored file again if it changed just before it was copied. Today it
does not if it is linked, as it is once the first tree's link has gone. So the second job exits 0
with the edit in its tree. The edit is made once the second job has begun to fill its staging
folder, and is tried up to five times.
Control: with the same edit at the same moment, and no deletion, it never gets there.
"""

import shutil
import threading
import time

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check

FILE, TRIES = "node_modules/needed/lib/3999.js", 5


def check(lab: Lab) -> str:
    files = {f"lib/{number}.js": f"// {number}\n" for number in range(4000)}
    with site(lab, npm_package(lab.folder(), "needed", files=files)) as here:
        machine, manifest = here.machine(), {"dependencies": {"needed": "1.0.0"}}
        first, second = (machine.lock(write(lab.folder("project"), {"package.json": manifest})) for _ in range(2))

        def reaches(deletes: bool) -> bool:
            for project in (first, second):
                shutil.rmtree(project / "node_modules", ignore_errors=True)
            machine.install(first, "--no-agent").ok("cannot judge: the first install")
            time.sleep(2.5)  # files that have just been linked count as changed

            def edit() -> None:
                while not any(second.glob(".keel-staging*/tree/node_modules/needed")) and not (second / "node_modules").exists():
                    time.sleep(0.001)
                with open(first / FILE, "a") as file:
                    file.write("// from the first job\n")
                if deletes:
                    (first / FILE).unlink()

            (editor := threading.Thread(target=edit, daemon=True)).start()
            result = machine.install(second, "--no-agent")
            editor.join(5)
            return result.code == 0 and "first job" in (second / FILE).read_text()

        hit = next((at for at in range(TRIES) if reaches(deletes=True)), None)
        require(not any(reaches(deletes=False) for _ in range(2)), "cannot judge: an edit alone gets there")
    require(hit is None, f"try {(hit or 0) + 1} exits 0 with the other tree's edit")
    return f"0 of {TRIES} edits reach the other tree"


run_check(check)

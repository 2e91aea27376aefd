"""Holds if an install that waits for its turn or for a mirror still gives a whole tree, when a
cleaner visits KEEL_HOME.

docs/install.md: "Every byte is checked on its way out", and a package that was "damaged is
downloaded again". The agent looks at its spare folders when an install begins, and believes that
however long the install then waits. Here the only mirror is paused for three seconds, and
meanwhile one file is deleted from a spare folder, as a job that clears old files would. Today
keel exits 0 with "Verified", the tree lacks that file, and no later run notices.
Control: when the file is deleted before the install begins, the tree is whole.
"""

import shutil
import threading
import time

from lib.install_kit import npm_package, site, write
from lib.product import Lab, paused, require, run_check, wait_for
from lib.reportkit import said


def check(lab: Lab) -> str:
    folder, files = lab.folder(), {f"lib/{number}.js": f"// {number}\n" for number in range(1100)}
    with site(lab, npm_package(folder, "needed", files=files), npm_package(folder, "newer")) as here:

        def is_whole(meanwhile: bool) -> bool:
            machine, needs = here.machine(), {"needed": "1.0.0"}
            project = machine.lock(write(lab.folder("project"), {"package.json": {"dependencies": needs}}))
            machine.install(project).ok("cannot judge: the first install")
            time.sleep(2)  # the agent starts
            shutil.rmtree(project / "node_modules")
            spares = machine.client.keel_home / "store/spares"
            [file] = wait_for(lambda: list(spares.glob("*/*/lib/7.js")), 20, "cannot judge: no spare folder was made")
            time.sleep(2)
            machine.lock(write(project, {"package.json": {"dependencies": needs | {"newer": "1.0.0"}}}))
            if not meanwhile:
                file.unlink()
            results = []
            with paused(*here.cluster.mirrors):
                (run := threading.Thread(target=lambda: results.append(machine.install(project)))).start()
                time.sleep(3)
                file.unlink(missing_ok=True)
            run.join()
            print(said(results[0].ok("cannot judge: the second install"), 160))
            print(said(machine.install(project), 160))
            return (project / "node_modules/needed/lib/7.js").exists()

        require(is_whole(meanwhile=False), "cannot judge: a file that is deleted beforehand is missing too")
        require(is_whole(meanwhile=True), "two installs exit 0, and the tree lacks a file of its package")
    return "the tree is whole"


run_check(check)

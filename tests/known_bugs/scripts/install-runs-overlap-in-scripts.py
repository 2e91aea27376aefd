"""Holds if two runs of `keel install` in one project take turns, install scripts included.

The second run starts while a dependency's script of the first is still building, as when an
editor's task and a git hook both install. Today the project's lock is given up before the
hand-over to npm. So the second run deletes the half-built package and starts another npm: the
two builds overlap, and a run fails or the package is left broken.
Control: one after the other, both exit 0 and the package works.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check, wait_for

BUILD = """const fs = require('fs'), log = process.env.INIT_CWD + '/builds';
fs.appendFileSync(log, 'start ');
fs.mkdirSync('build');
setTimeout(() => {
  fs.appendFileSync(log, 'end ');
  fs.writeFileSync('build/out.js', 'exports.works = true');
}, 8000);
"""
FILES = {"build.js": BUILD, "index.js": "module.exports = require('./build/out.js');\n"}


def check(lab: Lab) -> str:
    addon = npm_package(lab.folder(), "addon", files=FILES, scripts={"install": "node build.js"})
    manifest = {"name": "app", "dependencies": {"addon": "1.0.0"}, "allowScripts": {"addon": True}}
    with site(lab, addon) as here, ThreadPoolExecutor(1) as threads:
        machine = here.machine()
        control, project = (machine.lock(write(lab.folder("project"), {"package.json": manifest})) for _ in "ab")
        for _ in range(2):
            machine.install(control).ok("cannot judge: runs in a row")
        require(machine.node(control, "require('addon').works") == "true", "cannot judge: it does not work")
        first = threads.submit(machine.install, project)
        wait_for((project / "builds").exists, 60, "cannot judge: the build did not start")
        results = [machine.install(project), first.result()][::-1]
        print(*(it.text.strip()[-600:] for it in results), sep="\n")
        codes, builds = [it.code for it in results], (project / "builds").read_text().strip()
        works = machine.node(project, "require('addon').works")
    figure = f"the two runs exit {codes}, the builds went '{builds}', and loading the package gives {works}"
    require(codes == [0, 0] and "start start" not in builds and works == "true", figure)
    return figure


run_check(check)

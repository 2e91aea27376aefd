"""Holds if taking out a stopped package leaves the user's own files.

A library of the project lies in packages/node_modules/lib and is linked, or is kept in
node_modules/lib itself. A script restores its dependencies from an archive, one of them revoked.
keel deletes the whole library. Control: while it is allowed, exit 0.
"""

from lib.install_kit import write
from lib.product import require, run_check
from lib.reportkit import Plain, said, site
from lib.run_kit import revoke


def check(lab):
    (plain := Plain(lab)).add_npm("bad", "1.0.0")
    with site(lab, plain=plain, max_age=10) as here:
        done, cached = here.js("npm", {"bad": "1.0.0"})
        done.ok("cannot judge")

        def loses(place):
            project = write(
                here.project("npm"), {f"{place}/package.json": {"name": "lib", "version": "1.0.0"}, f"{place}/work.js": "mine"}
            )
            script = f"sleep .1; cp -r {cached}/node_modules {place}/; mkdir -p node_modules/.cache;"
            script += f" [ -e node_modules/lib ] || ln -s ../{place} node_modules/lib"
            print(place, said(here.run("sh", "-c", script, cwd=project), 100))
            return not (project / place / "work.js").exists()

        places = "packages/node_modules/lib", "node_modules/lib"
        require(not any(map(loses, places)), "cannot judge: the control")
        revoke(here.cluster, "pkg:npm/bad@1.0.0")
        lost = list(filter(loses, places))
    require(not lost, f"keel deleted the user's sources in {lost}")
    return "no source was deleted"


run_check(check)

"""Holds if `keel import` keeps a registry's yanks and deprecations, also while that registry is still an upstream.

Right: it "publishes every file, with a registry's dates, tags, yanks and deprecations". Promise: IN-11.
Trigger: plain use. The team's registry is a named upstream, and is then moved in. Nothing of the project has been admitted.
Cause: intake/importing.py, `_project`, takes the notices of the upstream's listing for ones that "have been said here", and sends
none. The first publish then clears them (authority/publishing.py, `_take_over`), and a second run takes that for a decision too.
Control: the same import into a cluster that does not have that upstream.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package, verdict
from intake2_kit import Desk, marked_wheel, public_index
from intake_kit import Upstream
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, old = (
        public_index(lab, npm_package(lab.folder(), "ms")),
        Upstream(lab, marked_wheel(lab, "acme-lib", "1.0", "team")),
    )
    old.add(marked_wheel(lab, "acme-lib", "2.0", "yanked"), yanked="corrupts data")
    old.add(npm_package(lab.folder(), "acme-lib"), deprecated="corrupts data")
    (names := lab.folder() / "names.txt").write_text("acme-lib\n")
    for more in ([], old.options("team")):
        with Cluster(lab, mirrors=1, max_age=30, arguments=[*public.options(), *more]) as cluster:
            desk, faults = Desk(lab, cluster, public), []
            desk.client.run("pip", "index", "versions", "acme-lib")
            desk.client.run("npm", "view", "acme-lib")
            for source in (f"pypi={old.url}/simple", f"npm={old.url}") * 2:
                cluster.admin.keel("import", source, "--names", names).ok(
                    "cannot judge: the import"
                )
            if (got := desk.install("acme-lib")) != "team 1.0":
                faults.append(f"`pip install acme-lib` gives the {got}")
            if (
                "corrupts data"
                not in desk.client.run("npm", "view", "acme-lib@1.0.0", "deprecated")
                .ok("cannot judge: npm view")
                .text
            ):
                faults.append("npm's deprecation is gone")
            require(more or not faults, f"cannot judge: in the control, {faults}")
    return verdict(faults, 2, "notices are lost after two imports that exit 0")


run_check(check)

"""Holds if `keel publish` does not save a module's zip that Go will refuse for two names that
differ only in case.

Go compares names by Unicode's folding, under which the long s is an s, and the final sigma a
sigma. Today keel compares them in lower case, so the publish exits 0 and spends the version,
which nobody can download.
Controls: a zip with `A.txt` and `a.txt` is rejected, and one without such names is published and
downloads.
"""

from lib.ecosystems_kit import Served, go_machine, module_files, show, zipped
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1) as cluster:
        machine = go_machine(cluster, Served(lab).url)

        def outcome(version, *names):
            files = module_files(release := f"example.test/lib@{version}") | dict.fromkeys(names, "")
            made = zipped(lab.folder() / f"{version}.zip", {f"{release}/{it}": files[it] for it in files})
            if cluster.try_publish(made).code:
                return "rejected"
            return "unusable" if show(machine.run("go", "mod", "download", release)).code else "usable"

        require(outcome("v1.0.0", "a.txt") == "usable", "cannot judge: a plain module")
        require(outcome("v1.1.0", "A.txt", "a.txt") == "rejected", "cannot judge: no collision is rejected")
        found = [outcome("v1.2.0", "\u017f.txt", "s.txt"), outcome("v1.3.0", "\u03c2.txt", "\u03c3.txt")]
    figure = f"{found.count('unusable')} of 2 zips are published with exit 0, and refused by Go"
    require("unusable" not in found, figure)
    return figure


run_check(check)

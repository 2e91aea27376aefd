"""Holds if `keel check` of an image's layer finds a revoked Go module that is installed in it, or
says that it did not look.

spec/installers.md says that it reads "the packages installed inside any other zip or tar
archive, such as an image's layer". Each layer here has one clean Python package. One also has a
module cache with the revoked module unpacked, and another a `vendor` folder with it. Today both
give "Nothing is revoked or held", with exit 0 and nothing skipped.
Control: the same two trees, as folders, exit 3.
"""

import shutil

from lib.ecosystems_kit import Served, module, module_files, show, stop, write
from lib.product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    proxy, path = Served(lab), "example.test/victim"
    module(proxy.folder, release := f"{path}@v1.0.0")
    trees = {"module cache": lab.folder(), "vendor": lab.folder()}
    write(trees["module cache"] / f"go/pkg/mod/cache/download/{path}/@v/v1.0.0.ziphash", "h1:")
    write(trees["vendor"] / "src/vendor/modules.txt", f"# {path} v1.0.0\n## explicit; go 1.21\n{path}\n")
    for name, place in (("module cache", f"go/pkg/mod/{release}"), ("vendor", f"src/vendor/{path}")):
        write(trees[name] / place / "lib.go", module_files(release)["lib.go"])
        clean = "Metadata-Version: 2.1\nName: clean\nVersion: 1.0\n"
        write(trees[name] / "usr/lib/python3/site-packages/clean-1.0.dist-info/METADATA", clean)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        machine, passed = cluster.client(), []
        stop(cluster, f"pkg:golang/{release}")
        for name, tree in trees.items():
            machine.keel("check", tree).expect(REVOKED, f"cannot judge: the {name} as a folder")
            result = show(machine.keel("check", shutil.make_archive(lab.folder() / "layer", "gztar", tree)))
            passed += [name] * (result.code == 0 and "skipped" not in result.text)
    figure = f"{len(passed)} of 2 layers with the revoked module are called clean, with nothing skipped {passed}"
    require(not passed, figure)
    return figure


run_check(check)

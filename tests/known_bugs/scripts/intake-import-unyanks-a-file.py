"""Holds if a file that the old registry has yanked is not what installers choose after `keel
import`.

One wheel of a release is broken and yanked, and the other is sound. Today the import exits 0 and
drops that yank without a word, so pip installs the broken wheel. docs/intake.md has it under
"Limits". An import that names the file and exits 1 is a fix too. Control: from the old registry,
pip takes the sound wheel.
"""

import shutil
from pathlib import Path

from lib.intake_kit import Upstream
from lib.product import Cluster, Lab, Package, require, run_check, wheel
from lib.reportkit import Site


def check(lab: Lab) -> str:
    built = wheel(lab.folder(), "tables", "1.0", padding=99)
    broken = Package("pypi", "tables", "1.0", Path(shutil.copy(built.path, lab.folder() / "tables-1.0-1-py3-none-any.whl")))
    old = Upstream(lab, wheel(lab.folder(), "tables", "1.0"))
    old.add(broken, yanked="built from the wrong commit")
    with Cluster(lab, mirrors=1) as cluster:
        s = Site(lab, cluster, old)

        def takes_broken(keel: bool) -> bool:
            result, venv = s.python("pip", "tables", keel=keel)
            result.ok("cannot judge: pip install")
            return next(venv.glob("lib/*/*/tables/padding.bin")).stat().st_size > 0

        require(not takes_broken(keel=False), "cannot judge: pip takes the yanked wheel from the old registry")
        result = cluster.admin.keel("import", f"pypi={old.pypi}")
        print(result.text)
        named = result.code == 1 and broken.path.name in result.text
        require(named or not takes_broken(keel=True), f"the import exits {result.code}, and pip then installs the yanked wheel")
    return "the yank is kept, or its loss is named"


run_check(check)

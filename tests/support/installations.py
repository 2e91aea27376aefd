"""Further installations of this keel, which a test can move or delete."""

import shutil
import sys
import sysconfig
from pathlib import Path

import keelmirror
from tests.support.cluster import run


def installation(folder):
    """Gives its command."""
    run([sys.executable, "-m", "venv", "--without-pip", folder])
    site = next(folder.glob("lib/*/site-packages"))
    shutil.copytree(Path(keelmirror.__file__).parent, site / "keelmirror")
    (site / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    return [folder / "bin/python", "-Im", "keelmirror"]

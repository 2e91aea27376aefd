"""Other releases of keel, each in a virtual environment that borrows this one's dependencies.

Nodes, agents and shims start `sys.executable` again, some of them with `-I`. So only an environment
of its own keeps all of a release's processes on its code.
"""

import compileall
import shutil
import subprocess
import sys
import sysconfig
import venv
from functools import partial
from pathlib import Path

from keelmirror.disk import locked
from keelmirror.verify.leaves import FORMAT
from tests.support.cluster import run

RELEASED = "8f4055acd6b9d29822da8932e9027bda7613af80"  # the last with a catalog of format 1
FORMAT_2 = "dd05e14552c66873fa1b647af4bffe1438443df9"
RELEASE_0_3_0 = "131b0f5999f7f2894937a7cc0be7483aeaeabe7f"
RELEASE_0_4_0 = "16a8d41546384493a7c6b777d4f95c2c9b231d93"
FORMAT_4 = "666948e47293f816f20afd184dbdf80c25e3f8fb"
RELEASE_0_5_0 = "dc62284d2d9adabd9ff019e8e309f81a562d788a"
CHECKOUT = Path(__file__).parents[2]


def released_keel(folder, commit=RELEASED):
    """The words that run the released `keel`. Callers that share the folder build it once."""
    return _installed(folder / f"released-{commit[:7]}", partial(_export_released, commit))


def next_keel(folder):
    """The same for this checkout as it would be with the next format of the catalog."""
    return _installed(folder / "next", _export_next)


def _export_released(commit, folder):
    command = "git", "-C", CHECKOUT, "archive", commit, "src"
    archive = subprocess.run(command, capture_output=True)
    assert archive.returncode == 0, (
        f"the migration is tested on data that commit {commit} makes, and this checkout lacks"
        f" it. Run `git fetch --unshallow`. {archive.stderr.decode(errors='replace')}"
    )
    subprocess.run(("tar", "-x", "-C", folder), input=archive.stdout, check=True)


def _export_next(folder):
    package = shutil.copytree(CHECKOUT / "src/keelmirror", folder / "src/keelmirror")
    for file, old, new in (
        ("verify/leaves.py", f"FORMAT: Final = {FORMAT}", f"FORMAT: Final = {FORMAT + 1}"),
        ("authority/rules/payload.py", f", {FORMAT}]", f", {FORMAT}, {FORMAT + 1}]"),
    ):
        text = (package / file).read_text()
        assert text.count(old) == 1, f"{file} no longer has {old!r}"
        (package / file).write_text(text.replace(old, new))


def _installed(folder, export):
    python, source, done = folder / "venv/bin/python", folder / "src", folder / "installed"
    with locked(folder.with_suffix(".lock")):
        if not done.exists():
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
            export(folder)
            compileall.compile_dir(source, quiet=1)
            venv.create(folder / "venv", symlinks=True)
            site = folder / "venv/lib/python{}.{}/site-packages".format(*sys.version_info)
            # The .pth files in these folders are not read, and so neither is the editable install.
            (site / "keel.pth").write_text(f"{source}\n{sysconfig.get_path('purelib')}\n")
            found = run([python, "-P", "-c", "import keelmirror; print(keelmirror.__file__)"])
            assert Path(found.stdout.strip()).is_relative_to(source), "PYTHONPATH names other code"
            done.touch()
    return str(python), "-P", "-m", "keelmirror"

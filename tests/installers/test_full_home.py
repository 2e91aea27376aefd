"""Installs under `keel run` while the disk of KEEL_HOME is full."""

import json
import shutil
from contextlib import closing, suppress

import pytest

from tests.support.cluster import eventually
from tests.support.faults import SmallDisk
from tests.support.packages import npm_tarball
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python
from tests.support.tools import js_path

pytestmark = pytest.mark.mounts
MANY = 60  # so that the record of what was served needs another block


@pytest.fixture
def disk(trial):
    with closing(SmallDisk(trial.folder / "disk", 16)) as disk:
        (temporary := trial.folder / "tmp").mkdir()
        trial.env |= {"KEEL_HOME": str(trial.folder / "disk/keel"), "TMPDIR": str(temporary)}
        plain = trial.plain
        trial.plain = lambda *words, **options: plain(
            *disk.prefix, "env", "-C", trial.project, *words, **options
        )
        yield disk
        trial.keel("agent", "--stop")
        trial.plain = plain


def fill(disk):
    with suppress(OSError), (disk.path / "ballast").open("ab", buffering=0) as file:
        while True:
            file.write(bytes(4096))


@pytest.mark.parametrize("installer", ["npm", "pnpm", "bun", "yarn1"])
def test_javascript_installers_go_on_with_a_cache_of_their_own(trial, disk, installer):
    trial.env["PATH"] = js_path(trial.folder / "js", installer)
    names = [trial.name, *(f"{trial.name}-{it}" for it in range(MANY))]
    trial.publish(*(npm_tarball(trial.dist, it, "1.0.0") for it in names))
    trial.victim, program = f"pkg:npm/{trial.name}@1.0.0", installer.rstrip("1")

    def install(count, **options):
        shutil.rmtree(trial.project)
        trial.project.mkdir()
        needs = {"dependencies": dict.fromkeys(names[:count], "1.0.0")}
        (trial.project / "package.json").write_text(json.dumps(needs))
        (trial.project / ".npmrc").write_text(f"registry={trial.agent}/npm/\n")
        return trial.run(program, "install", **options)

    install(1)
    fill(disk)
    install(len(names))
    assert (trial.project / "node_modules" / names[-1] / "package.json").exists()
    eventually(lambda: not [*(trial.folder / "tmp").glob("keel-*")])
    trial.revoke()
    for _ in ("while it is full", "and with the cache from before"):
        refused = install(1, code=None, input="")
        assert refused.returncode and REASON in refused.output
        assert not (trial.project / "node_modules" / trial.name).exists()
        (disk.path / "ballast").unlink(missing_ok=True)


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_python_installers_go_on(trial, disk, installer):
    py = Python(trial, installer)
    py.bad_wheel()
    py.use_index(py.index())
    trial.run(*py.install, "--dry-run", py.name)
    fill(disk)
    trial.run(*py.install, py.name)
    assert py.has()
    archive = next(trial.dist.glob("*.whl"))
    trial.revoke()
    for _ in range(5):  # more than there are spare files to pause it
        py.reset()
        refused = trial.run("sh", "-c", f"{BIN}/uv pip install {archive}", code=None)
        assert refused.returncode and not py.has()

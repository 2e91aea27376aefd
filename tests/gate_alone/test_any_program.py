"""The gate alone, with programs that know nothing of packages."""

import bz2
import gzip
import lzma
import os
import shutil
import subprocess

import pytest
import pyzstd

from tests.support.cluster import eventually, running_cluster
from tests.support.packages import tar_bytes, wheel, zip_bytes
from tests.support.paths import MAX_AGE, REASON
from tests.support.pythons import Python, sha256

FORMATS = {
    "zip": lambda data: zip_bytes({"file": data}),
    "tar": lambda data: gzip.decompress(tar_bytes({"file": data})),
    "gzip": gzip.compress,
    "bzip2": bz2.compress,
    "xz": lzma.compress,
    "zstd": pyzstd.compress,
    "deb": lambda data: b"!<arch>\ndebian-binary   " + data,
    "rpm": lambda data: b"\xed\xab\xee\xdb" + data,
}


@pytest.mark.parametrize("kind", FORMATS)
def test_an_archive_whose_digest_is_stopped_is_denied_in_any_format(trial, kind):
    bad, good = (trial.project / it for it in ("bad", "good"))
    for each in (bad, good):
        each.write_bytes(FORMATS[kind](os.urandom(600)))
    trial.victim = f"sha256:{sha256(bad)}"
    trial.revoke()
    trial.run("cp", good, "copy")
    trial.refuses("cp", bad, "leak", naming=trial.victim)
    assert not (trial.project / "leak").exists()


def test_a_valid_package_is_not_stopped_for_files_that_a_stopped_one_copied(trial):
    py, code = Python(trial, "uv"), {"popular.py": f"print({trial.name!r})"}
    py.bad_wheel(files={f"{py.name}/popular.py": code["popular.py"]})
    py.publish(wheel(trial.dist, f"{py.name}other", files=code))
    trial.run(*py.install, py.name, f"{py.name}other")
    trial.revoke()
    assert trial.name in trial.run(py.python, "-c", "import popular").stdout


@pytest.mark.parametrize("listed", [True, False])
def test_a_stop_that_arrives_during_the_command_counts(unlisted, listed):
    unlisted.allow_unknown_files()
    py = Python(trial := unlisted, "uv")
    archive = py.bad_wheel() if listed else wheel(trial.dist, py.name, "1.0.0")
    trial.run(*py.install, archive)
    loop = f"while cat {py.site}/{py.name}/__init__.py > read; do sleep 0.05; done; exit 1"
    options = {"cwd": trial.project, "env": trial.env, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(trial.command("sh", "-c", loop), **options) as running:
        try:
            eventually((trial.project / "read").exists)
            trial.cluster.revoke(trial.victim, reason=REASON, code=0 if listed else 5)
            said = running.communicate(timeout=120)[1]
        finally:
            running.kill()
    assert running.returncode == 3 and REASON in said, said


def test_what_the_command_has_moved_is_refused_and_kept(unlisted):
    trial = unlisted
    (package := trial.project / "mine").mkdir()
    (package / "package.json").write_text(f'{{"name": "{trial.name}", "version": "1.0.0"}}')
    (package / "edited.js").write_text("the user's work")
    trial.cluster.revoke(f"pkg:npm/{trial.name}@1.0.0", reason=REASON, code=5)
    trial.refuses("sh", "-c", "mkdir node_modules && mv mine node_modules/it")
    assert (trial.project / "node_modules/it/edited.js").exists()


def test_without_fresh_metadata_installed_code_runs_and_nothing_installs(alone, tmp_path):
    with running_cluster(
        tmp_path / "own", mirrors=1, workers=1, signers=1, max_age=MAX_AGE
    ) as cluster:
        trial = alone(cluster)
        with trial.stack:
            py, valid = Python(trial, "uv"), f"{trial.name}valid"
            py.bad_wheel()
            py.publish(archive := wheel(trial.dist, valid))
            trial.run(*py.install, py.name, valid)
            trial.revoke()
            trial.refuses(py.python, "-c", f"import {py.name}")
            (data := trial.project / "data.gz").write_bytes(gzip.compress(b"text"))
            trial.go_stale()
            trial.run(py.python, "-c", f"import {valid}")
            trial.refuses(py.python, "-c", f"import {py.name}")
            assert trial.run("gzip", "-dc", data).stdout == "text"
            shutil.rmtree(py.venv)
            for source in (archive, valid):  # the second is in uv's cache
                py.reset()
                result = trial.run(*py.install, source, code=4)
                assert "stale" in result.stderr and not py.has(valid)


def test_a_repositorys_own_sources_can_be_read_in_a_folder_named_node_modules(unlisted):
    trial = unlisted
    (package := trial.project / "packages/node_modules" / trial.name).mkdir(parents=True)
    manifest = f'{{"name": "{trial.name}", "version": "1.0.0", "private": true}}'
    (package / "package.json").write_text(manifest)
    (source := package / "index.js").write_text("the next version")
    trial.cluster.revoke(f"pkg:npm/{trial.name}@1.0.0", reason=REASON, code=5)
    trial.refuses("cat", source)
    trial.plain("sh", "-c", "git init -q && git add .")
    trial.run("cat", source)
    (trial.project / "packages/package.json").write_text("{}")  # now they are its dependencies
    trial.refuses("cat", source)

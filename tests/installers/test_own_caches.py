"""Installers that a script starts by their paths, with a cache of their own or without the gate."""

import re
from http.server import SimpleHTTPRequestHandler

import pytest

from tests.support.nodes import Js
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python, sha256
from tests.support.tools import POETRY

LINES = {
    "pnpm": "{} install --store-dir={}",
    "pnpm10": "{} install --store-dir={}",
    "yarn1": "{} install --cache-folder={}",
    "bun": "BUN_INSTALL_CACHE_DIR={1} {0} install",
}


@pytest.mark.parametrize("installer", LINES)
def test_a_cache_of_its_own_gives_only_what_the_catalog_has(trial, installer):
    js = Js(trial, installer)
    trial.victim = f"sha256:{sha256(npm_tarball(trial.dist, js.name))}"
    js.manifest({js.name: "1.0.0"})
    line = LINES[installer].format(trial.folder / "bin" / js.program, trial.folder / "own")
    trial.plain("sh", "-c", line)
    assert js.versions()
    trial.revoke()
    for has_namesake in (False, True):
        js.clean()
        if has_namesake:
            trial.publish(npm_tarball(trial.user, js.name, files={"index.js": "// the team's"}))
        result = trial.run("sh", "-c", line, code=5)
        assert "the catalog allows no such file" in result.stderr
        assert not (js.project / "node_modules" / js.name / "index.js").exists()

    trial.publish(npm_tarball(trial.dist, valid := f"{js.name}-valid"))
    js.manifest({valid: "1.0.0"})
    trial.plain("sh", "-c", f"rm -r *lock*; {line}")
    js.clean()
    trial.run("sh", "-c", line)
    assert (js.project / "node_modules" / valid / "index.js").exists()


@pytest.mark.parametrize("own", ["", "UV_CACHE_DIR=../own"])
def test_an_offline_uv_without_keels_variables_keeps_its_full_cache(trial, own):
    py, index = Python(trial, "uv"), trial.serve(trial.dist)
    for name in (valid := f"{py.name}valid", unlisted := f"{py.name}other", py.name):
        (trial.dist / name).mkdir()
        archive = wheel(trial.dist / name, name)
    uv = f"{BIN}/uv pip install --python {py.python} --default-index {index}"
    line = f"env -i HOME=$HOME PATH=$PATH {own} {uv} $0"
    trial.plain("sh", "-c", f"{line} {valid} {unlisted}", py.name)
    py.reset()
    trial.publish(*trial.dist.glob(f"{valid}/*"), archive)
    trial.victim = f"sha256:{sha256(archive)}"
    trial.revoke()
    for name, code in ((valid, 0), (py.name, 3), (unlisted, 5)):
        trial.run("sh", "-c", f"{line} --offline", name, code=code)
        trial.plain(py.python, "-c", f"import {name}; {name}.__file__.lower()", code=int(code > 0))


def test_so_does_one_of_uvs(trial):
    py, index = Python(trial, "uv"), trial.serve(trial.dist)
    for name in (valid := f"{py.name}valid", py.name):
        (trial.dist / name).mkdir()
        wheel(trial.dist / name, name)
    line = f"UV_CACHE_DIR=../own {BIN}/uv pip install --default-index {index} $0"
    trial.plain("sh", "-c", f"{line} {valid}", py.name)
    py.reset()
    trial.publish(*trial.dist.glob(f"{valid}/*"))
    trial.run("sh", "-c", f"{line} --offline", valid)
    result = trial.run("sh", "-c", f"{line} --offline", py.name, code=5)
    assert "the catalog allows no such file" in result.stderr
    trial.run(py.python, "-c", f"import {py.name}; {py.name}.__file__.lower()", code=1)


def test_so_does_one_of_npms(trial):
    js, line = Js(trial, "npm"), f"{trial.folder}/bin/npm install --cache ../own"
    npm_tarball(trial.dist, js.name)
    trial.publish(npm_tarball(trial.dist, valid := f"{js.name}-valid"))
    js.manifest({js.name: "1.0.0", valid: "1.0.0"})
    trial.plain("sh", "-c", line)
    for has_namesake in (False, True):
        js.clean()
        if has_namesake:
            trial.publish(npm_tarball(trial.user, js.name, files={"index.js": "// the team's"}))
        assert "the catalog allows no such file" in trial.run("sh", "-c", line, code=5).stderr
        assert not (js.project / "node_modules" / js.name / "index.js").exists()
    js.clean()
    js.manifest({valid: "1.0.0"})
    trial.run("sh", "-c", f"{line} --offline")
    assert (js.project / "node_modules" / valid / "index.js").exists()


def test_npm_still_takes_a_local_tarball_from_a_cache_of_its_own(trial):
    trial.allow_unknown_files()
    js = Js(trial, "npm")
    js.manifest({js.name: f"file:{npm_tarball(trial.user, js.name)}"})
    for verb in ("install", "ci"):
        trial.run("sh", "-c", f"{trial.folder}/bin/npm {verb} --cache ../own")
        assert js.versions()


class Cacheable(SimpleHTTPRequestHandler):
    def end_headers(self):
        self.send_header("Cache-Control", "max-age=86400")
        super().end_headers()


def with_filled_cache(py, make=wheel):
    """Gives a wheel that the catalog lacks, and the line that has cached it without keel."""
    trial, index = py.trial, py.trial.serve(py.trial.dist, handler=Cacheable)
    (trial.dist / py.name).mkdir()
    archive = make(trial.dist / py.name, py.name)
    py.project(py.name, more=f'[[tool.poetry.source]]\nname = "other"\nurl = "{index}"\n')
    line = f"POETRY_CACHE_DIR={trial.folder}/own {POETRY} install"
    if py.installer == "pip":
        options = f"--cache-dir ../own --trusted-host 127.0.0.1 -i {index}"
        line = f"{py.python} -m pip install {options} {py.name}"
    trial.plain("sh", "-c", line)
    assert py.has()
    py.reset()
    return archive, line


@pytest.mark.parametrize("installer", ["pip", "poetry"])
def test_so_does_one_of_pips_or_poetrys(trial, installer):
    archive, line = with_filled_cache(py := Python(trial, installer))
    assert "the catalog allows no such file" in trial.run("sh", "-c", line, code=5).stderr
    assert not py.has()
    trial.publish(archive)
    trial.run("sh", "-c", line)
    assert py.has()


def test_an_archive_is_vetted_although_another_program_has_read_it_first(trial):
    _, line = with_filled_cache(py := Python(trial, "pip"))
    script = f"find ../own -type f -exec cat {{}} + >/dev/null; {line}"
    assert "the catalog allows no such file" in trial.run("sh", "-c", script, code=5).stderr
    assert not py.has()


def test_without_the_gate_a_uv_fails_for_a_stopped_wheel_before_its_script_goes_on(trial):
    py = Python(trial, "uv")
    script = f"{BIN}/uv pip install {py.bad_wheel()}; echo $? $(ls {py.site} | grep {py.name})"
    trial.revoke()
    for start in ([], ["uv", "run", "--no-project"]):
        result = trial.keel("run", "--no-gate", "--", *start, "sh", "-c", script, code=None)
        assert REASON in result.stderr and result.stdout == "3\n"


def test_without_the_gate_a_poetry_in_another_folder_leaves_no_revoked_wheel(trial):
    py = Python(trial, "poetry")
    py.project(f"{py.name} @ {py.bad_wheel().as_uri()}")
    trial.revoke()
    line = f"cd {trial.project} && {POETRY} install"
    result = trial.keel("run", "--no-gate", "--", "sh", "-c", line, cwd=trial.user, code=3)
    assert REASON in result.stderr and not py.has()


@pytest.mark.parametrize(
    ("installer", "make"), [("poetry", wheel), ("poetry", sdist), ("pip", sdist)]
)
def test_a_cached_wheel_that_no_lockfile_names_counts_as_its_download(trial, installer, make):
    archive, line = with_filled_cache(py := Python(trial, installer), make)
    line = f"rm -f poetry.lock; {line}"
    trial.publish(make(trial.user, py.name, "0.1"))
    if installer == "pip":  # which reads an index again, but not a page of links
        line = line.replace(" install ", f" install -f {trial.dist}/links.html ")
        url = re.search(r"http://[\d.:]+", line)[0]
        (trial.dist / "links.html").write_text(f'<a href="{url}/{py.name}/{archive.name}">it</a>')
    result = trial.run("sh", "-c", line, code=5 if make is wheel else int(installer == "pip"))
    if make is wheel:
        assert "the catalog allows no such file" in result.stderr and not py.has()
    else:  # a cache that has builds is not used at all
        assert py.version() == "0.1" if installer == "poetry" else not py.has()
        assert installer == "poetry" or "it is not a file of the catalog" in result.stderr
    trial.publish(archive)
    trial.run("sh", "-c", line)
    assert py.version() == "1.0"


def test_npm_takes_no_unlisted_tarball_of_a_plain_address_from_its_own_cache(trial):
    js = Js(trial, "npm")
    tarball = npm_tarball(trial.folder / "downloads", js.name)
    js.manifest({js.name: f"{trial.serve(tarball.parent)}/{tarball.name}"})
    trial.plain("sh", "-c", line := f"{trial.folder}/bin/npm install --cache ../own")
    js.clean()
    assert "the catalog allows no such file" in trial.run("sh", "-c", line, code=5).stderr
    assert not js.versions()


@pytest.mark.parametrize("installer", ["pip", "uv", "poetry"])
def test_a_scripts_own_cache_gives_nothing_that_a_stopped_package_has_built(trial, installer):
    py, built = Python(trial, installer), f"{trial.name}built"
    py.bad_wheel()
    py.publish(sdist(trial.dist, built, build_requires=[py.name]))
    py.project(built)
    install = {
        "pip": f"PIP_CACHE_DIR=~/own {py.python} -m pip install {built}",
        "uv": f"UV_CACHE_DIR=~/own {BIN}/uv pip install {built}",
        "poetry": f"POETRY_CACHE_DIR=~/own {trial.folder}/bin/poetry install",
    }[installer]
    trial.run("sh", "-c", install)
    assert py.has(built) and [*trial.user.glob(f"own/**/{built}-*.whl")]
    py.reset()
    trial.revoke()
    assert trial.run("sh", "-c", install, code=None).returncode and not py.has(built)

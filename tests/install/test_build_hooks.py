"""`keel install` builds folders and sdists itself, and leaves what the installer would leave."""

import json
import os
import random
import re
import shutil
import signal
import sys
import time
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from functools import partial
from hashlib import sha256
from subprocess import PIPE, Popen

import pytest

from bench.python_trees import environment_snapshot
from bench.trees import differences
from keelmirror.agent.base import control
from keelmirror.errors import KeelError
from keelmirror.install.trees.pypi.building import extract
from keelmirror.verify.leaves import Entry
from tests.support.cluster import eventually, running_cluster
from tests.support.installing import lock
from tests.support.late_stops import revoke_during
from tests.support.packages import tar_bytes, wheel
from tests.support.paths import MAX_AGE
from tests.support.python_projects import PythonProject
from tests.support.upstream import running_upstream

# Its wheels name what their build had. A project's `hook.py` runs in each hook.
BACKEND = r"""
import base64, hashlib, importlib.metadata, os, pathlib, tomllib, zipfile

has_run = False

def _hash(text):
    return base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).decode().rstrip("=")

def _begin(hook):
    global has_run
    assert not has_run, "each hook has a process of its own"
    has_run, project = True, tomllib.loads(pathlib.Path("pyproject.toml").read_text())
    name = project["project"]["name"].replace("-", "_")
    with open(os.environ["HOOKS"], "a") as log:
        print(name, hook, file=log)
    if os.path.exists("hook.py"):
        exec(open("hook.py").read(), dict(globals()))
    return name, project

def get_requires_for_build_wheel(config_settings=None):
    return _begin("requires")[1].get("tool", {})["more"] + os.environ.get("MORE", "").split()

def build_wheel(folder, config_settings=None, metadata_directory=None, editable=False):
    name, project = _begin("build")
    version = project["project"].get("version", "3.1")
    had = sorted(f"{it.name}-{it.version}" for it in importlib.metadata.distributions())
    needs = "".join(f"Requires-Dist: {it}\n" for it in project["project"].get("dependencies", []))
    info = f"{name}-{version}.dist-info"
    files = {
        f"{name}.had": " ".join(had),
        **({f"{name}.pth": os.path.abspath("src")} if editable else {f"{name}.py": "x = 1"}),
        f"{info}/METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n{needs}",
        f"{info}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
        f"{info}/entry_points.txt": f"[console_scripts]\n{name} = {name}:main\n",
    }
    rows = [f"{at},sha256={_hash(it)},{len(it.encode())}\n" for at, it in files.items()]
    files[f"{info}/RECORD"] = "".join(rows) + f"{info}/RECORD,,\n"
    with zipfile.ZipFile(f"{folder}/{name}-{version}-py3-none-any.whl", "w") as archive:
        for path, text in files.items():
            archive.writestr(zipfile.ZipInfo(path), text)
    return os.path.basename(archive.filename)

def build_editable(folder, config_settings=None, metadata_directory=None):
    return build_wheel(folder, editable=True)

get_requires_for_build_editable = get_requires_for_build_wheel
"""


@pytest.fixture(scope="module")
def upstream(tmp_path_factory):
    with running_upstream(tmp_path_factory.mktemp("upstream")) as upstream:
        upstream.add_python("toy", files={"toy_backend.py": BACKEND})
        yield upstream


@pytest.fixture(scope="module")
def running(upstream, tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("keel"), **upstream.options) as cluster:
        yield cluster


class Project(PythonProject):
    def hooks(self):
        """Those that have run since the last call."""
        log = self.folder / "hooks"
        lines = sorted(log.read_text().splitlines()) if log.exists() else []
        log.unlink(missing_ok=True)
        return lines

    def built(self, *options, **how):
        """What one install has built, which starts no installer."""
        said = self.keel("install", "--json", *options, **how).json
        assert not said["commands"]
        return said["built"]

    def had(self, name):
        return (self.site / f"{name}.had").read_text().split()

    def add_sdist(self, name, files={}, **options):  # noqa: B006
        files = {
            "pyproject.toml": pyproject(name, **options),
            "PKG-INFO": f"Metadata-Version: 2.2\nName: {name}\nVersion: 1.0\n",
            **files,
        }
        path = self.dist / f"{name}-1.0.tar.gz"
        path.write_bytes(tar_bytes({f"{name}-1.0/{at}": text for at, text in files.items()}))
        self.publish(path)

    def lock_project(self, *dependencies, **options):
        self.write("pyproject.toml", pyproject("app", dependencies, **options))
        self.write("src/app.py", "")
        self.run("uv", "lock")
        self.hooks()


@pytest.fixture
def it(running, tmp_path):
    project = Project(running, tmp_path)
    project.env["HOOKS"] = str(tmp_path / "hooks")
    with project.stack:
        yield project


def pyproject(name, dependencies=(), requires=(), more=(), version='version = "1.0"', rest=""):
    return (
        f'[project]\nname = "{name}"\n{version}\nrequires-python = ">=3.9"\n'
        f"dependencies = {json.dumps(dependencies)}\n"
        f"[build-system]\nrequires = {json.dumps(['toy', *requires])}\n"
        f'build-backend = "toy_backend"\n[tool]\nmore = {json.dumps(more)}\n{rest}'
    )


def test_the_tree_is_uvs_and_uv_finds_nothing_to_do(it, upstream):
    upstream.add_python(it.name)
    it.add_sdist(source := f"{it.name}source", more=[it.name])
    keys = '[tool.uv]\ncache-keys = ["a", { env = "HOOKS" }, { dir = "b" }, { file = "c" }]'
    it.write("a plain é/pyproject.toml", pyproject("plain", rest=keys))
    it.write("a plain é/a", "")
    it.write("member/pyproject.toml", pyproject("member", version='dynamic = ["version"]'))
    places = 'plain = { path = "a plain é" }\nmember = { workspace = true }'
    rest = f'[tool.uv.workspace]\nmembers = ["member"]\n[tool.uv.sources]\n{places}'
    it.lock_project(source, "plain", "member", it.name, more=[it.name], rest=rest)
    it.run("uv", "sync", "--frozen")
    expected = environment_snapshot(it.venv)
    everything = ["app==1.0", f"{source}==1.0", "member==3.1", "plain==1.0"]
    for options in (["--no-agent"], []):
        shutil.rmtree(it.venv)
        it.hooks()
        assert it.built(*options) == everything
        assert not (faults := differences(expected, environment_snapshot(it.venv))), faults
    assert {line.split()[0] for line in it.hooks()} == {"app", "member", "plain"}
    assert not it.built()
    shutil.rmtree(it.home / "trees")  # as a restart voids the receipts
    assert not it.built() and not it.hooks()
    assert "Checked" in it.run("uv", "sync", "--frozen").stderr and not it.hooks()
    (it.project / "a plain é/a").write_text("changed")
    (it.site / "app.pth").write_text("edited")
    assert it.built() == ["app==1.0", "plain==1.0"]


def test_a_project_that_goes_by_git_is_built_again_when_uv_would(it):
    def git(*words):
        it.plain("git", "-c", "user.name=a", "-c", "user.email=a@example.com", *words)

    it.lock_project(rest="[tool.uv]\ncache-keys = [{ git = { commit = true, tags = true } }]")
    it.write("hook.py", "import subprocess as it; it.run('git status -s >>.git/said', shell=True)")
    git("init")
    git("add", ".")
    for steps in (
        [("commit", "-m", "first")],
        [("tag", "-am", "one", "v/1"), ("pack-refs", "--all"), ("tag", "v2")],
    ):
        for step in steps:
            git(*step)
        assert it.built() and not it.built()
        assert "Checked" in it.run("uv", "sync", "--frozen").stderr
    assert not (it.project / ".git/said").read_text()  # so no version is taken for an edited one


def test_the_bytes_of_a_built_sdist_may_be_a_tarball_of_npms_too(it):
    manifest = json.dumps({"name": it.name, "version": "1.0.0"})
    info = f"Metadata-Version: 2.2\nName: {it.name}\nVersion: 1.0\n"
    files = {"pyproject.toml": pyproject(it.name), "PKG-INFO": info, "package.json": manifest}
    files["\u00e9"] = ""  # so that it is stored unpacked
    both = tar_bytes({f"package/{path}": text for path, text in files.items()})
    for name in (f"{it.name}-1.0.tar.gz", f"{it.name}-1.0.0.tgz"):
        (it.dist / name).write_bytes(both)
        it.publish(it.dist / name)
    it.lock(it.name)
    other = lock(it.folder / "other", it.dist / name)
    locked = (other / "package-lock.json").read_text()
    integrity = f"sha256-{b64encode(sha256(both).digest()).decode()}"
    (other / "package-lock.json").write_text(re.sub('sha512-[^"]+', integrity, locked))
    for _ in range(2):  # it looks into the store only for a file that it has had
        assert it.built()
        assert not it.keel("install", "--ignore-scripts", "--json", cwd=other).json["commands"]
        assert (other / "node_modules" / it.name / "package.json").read_text() == manifest
        for tree in (it.venv, other / "node_modules"):
            shutil.rmtree(tree)


def test_uvs_own_backend_needs_no_gate(it):
    it.run("uv", "init", "--package", "--no-readme", "--vcs=none", "--name=app")
    it.run("uv", "sync")
    expected = environment_snapshot(it.venv)
    shutil.rmtree(it.venv)
    it.keel("agent", "--stop")
    assert it.built("--no-agent") == ["app==0.1.0"] and not control.find(it.home)
    assert not (faults := differences(expected, environment_snapshot(it.venv))), faults


def test_a_build_follows_uvs_cutoff_and_constraints(it, upstream):
    for version, days in (("1.0", 400), ("2.0", 300), ("3.0", 10), ("4.0", 1)):
        uploaded = datetime.now(UTC) - timedelta(days)
        upstream.add_python(it.name, version, listed={"upload-time": f"{uploaded:%FT%TZ}"})
    earlier = datetime.now(UTC) - timedelta(100)
    for setting, version in (
        ('exclude-newer = "1 week"', "3.0"),
        (f'exclude-newer = "{earlier:%F}"', "2.0"),
        (f'exclude-newer = "{earlier:%FT%TZ}"\nbuild-constraint-dependencies = ["NAME!=2"]', "1.0"),
    ):
        it.lock_project(requires=[it.name], rest=f"[tool.uv]\n{setting.replace('NAME', it.name)}")
        it.run("uv", "sync", "--frozen")
        assert f"{it.name}-{version}" in (expected := it.had("app"))
        shutil.rmtree(it.venv)
        assert it.built() and it.had("app") == expected


def test_the_tree_is_pips(it, upstream):
    upstream.add_python(it.name)
    it.add_sdist(source := f"{it.name}source", dependencies=[it.name])
    it.write("plain/pyproject.toml", pyproject("plain"))
    it.write("named/pyproject.toml", pyproject("named"))
    it.write("pyproject.toml", pyproject("app", ["plain", source]))
    lines = f"{source}==1.0", "-e .", "./plain", f"named @ {(it.project / 'named').as_uri()}"
    it.require(*lines, f"{it.name}==1.0")
    it.plain(sys.executable, "-m", "venv", "--without-pip", "--prompt", ".venv", it.venv)
    shutil.copytree(it.venv, empty := it.folder / "empty", symlinks=True)
    it.run("pip", "--python", it.venv / "bin/python", "install", "-r", "requirements.txt")
    expected = environment_snapshot(it.venv)

    def afresh():
        shutil.rmtree(it.venv)
        shutil.copytree(empty, it.venv, symlinks=True)

    afresh()
    assert it.built() == ["app==1.0", f"{source}==1.0", "named==1.0", "plain==1.0"]
    assert not (faults := differences(expected, environment_snapshot(it.venv))), faults
    assert it.built() == ["app==1.0", "named==1.0", "plain==1.0"]
    assert not (faults := differences(expected, environment_snapshot(it.venv))), faults
    afresh()
    it.require(*lines)  # so pip has to find what the sdist needs
    assert it.keel("install", "--json").json["commands"] and f"{it.name}-1.0" in it.installed()


@pytest.mark.parametrize("seed", [int(it) for it in os.environ.get("SEEDS", "1").split()])
def test_a_build_has_the_requirements_that_uv_would_give_it(it, upstream, seed):
    draw, names = random.Random(seed), [f"{it.name}-{number}" for number in range(8)]

    def some(of, most):
        return [
            name
            + draw.choice(["", "", "[x]"])
            + draw.choice(["", "", "", ">=1", "<3", "!=10.0", "<=2.0", "==1.*"])
            + draw.choice(["", "", "; python_version >= '3'", "; os_name == 'nt'"])
            for name in draw.sample(of, min(len(of), draw.randint(0, most)))
        ]

    for at, name in enumerate(names):
        upstream.add_python(name)
        for version in draw.sample(["1.5", "2.0", "2.0.post1", "3.0rc1", "10.0", "11.dev0"], 3):
            needs = some(names[at + 1 :], 2)
            needs += [f"{other}; extra == 'x'" for other in names[at + 1 :][:1]]
            python = draw.choice([None, None, ">=3.8", ">=3.99"])
            listed = {"yanked": draw.random() < 0.2}
            listed |= {"requires-python": python} if python and draw.random() < 0.5 else {}
            tag = draw.choice(["py3-none-any"] * 4 + ["py3-none-win32"])
            options = {"dependencies": needs, "requires_python": python, "tag": tag}
            upstream.add_python(name, version, listed=listed, **options)
    members = [f"m{number}" for number in range(10)]
    for name in members:
        requires, more = some(names, 2), some(names, 1)
        it.write(f"{name}/pyproject.toml", pyproject(name, requires=requires, more=more))
    places = "\n".join(f'{name} = {{ path = "{name}" }}' for name in members)
    it.lock_project(*members, rest=f"[tool.uv.sources]\n{places}")
    it.run("uv", "sync", "--frozen")
    expected = {name: it.had(name) for name in members}
    shutil.rmtree(it.venv)
    built = it.keel("install", "--json").json["built"]
    assert {name: it.had(name) for name in members} == expected
    assert len(built) > len(members) // 2


@pytest.mark.parametrize("first", [[], ["a"]])
def test_a_backend_that_needs_other_packages_than_last_time_gets_those(it, first):
    it.publish(*(wheel(it.dist, f"{it.name}{end}") for end in "ab"))
    it.lock_project()
    for ends in (first, first, ["b"]):
        shutil.rmtree(it.venv, ignore_errors=True)
        names = [f"{it.name}{end}" for end in ends]
        assert it.built(env={"MORE": " ".join(names)})
        assert it.had("app") == [*(f"{name}-1.0" for name in names), "toy-1.0"]


def test_hatchlings_usual_requirement_counts_only_if_it_asks_for_just_that(it, upstream):
    upstream.add_python("hatchling", files={"hatchling/build.py": BACKEND})
    upstream.add_python("editables", "0.5")
    it.publish(wheel(it.dist, it.name))
    it.lock_project(requires=["hatchling"])
    text = (it.project / "pyproject.toml").read_text().replace("toy_backend", "hatchling.build")
    usual, both = "editables~=0.3", f"editables~=0.3 {it.name}"
    for number, (more, builds) in enumerate([(usual, 1), ("", 2), (both, 2)]):
        it.write("pyproject.toml", f"{text}# {number}\n")  # so that no earlier build is noted
        it.run("uv", "sync", "--frozen", "--reinstall", env={"MORE": more})
        expected = it.had("app")
        for count in (builds, 1):
            shutil.rmtree(it.venv)
            it.hooks()
            assert it.built(env={"MORE": more}) and it.had("app") == expected
            assert it.hooks().count("app build") == count


def test_a_pre_release_in_a_requirement_matters_only_if_a_newer_one_exists(it, upstream):
    for name, newest in ((it.name, "2.0"), (other := f"{it.name}other", "3.0rc1")):
        for version in ("1.0", "2.0rc1", newest):
            upstream.add_python(name, version)
    it.lock_project(requires=[f"{it.name}>=1.0.dev0"])
    assert it.built() and f"{it.name}-2.0" in it.had("app")
    it.lock_project(requires=[f"{other}>=1.0.dev0"])
    assert it.keel("install", "--json").json["commands"]


def test_a_repeated_build_chooses_its_requirements_anew(it):
    it.publish(wheel(it.dist, extra := f"{it.name}extra"))
    it.publish(wheel(it.dist, it.name, "1.0", dependencies=[extra]))
    it.lock_project(requires=[it.name])

    def had():
        shutil.rmtree(it.venv, ignore_errors=True)
        return it.built() and it.had("app")

    first = [f"{it.name}-1.0", f"{extra}-1.0", "toy-1.0"]
    assert had() == first == had()
    it.publish(wheel(it.dist, it.name, "2.0"))
    eventually(lambda: had() == [f"{it.name}-2.0", "toy-1.0"])
    it.cluster.revoke(f"pkg:pypi/{it.name}@2.0")
    eventually(lambda: had() == first)


def test_a_kept_wheel_goes_with_what_it_was_made_of(it):
    tool, fetched, source = f"{it.name}tool", f"{it.name}fetched", f"{it.name}source"
    it.publish(*(wheel(it.dist, tool, version) for version in ("1.0", "2.0")))
    it.publish(wheel(it.dist, fetched))
    url = f"https://pypi.org/pypi/files/{fetched}/1.0/{fetched}-1.0-py3-none-any.whl"
    fetches = (
        "import contextlib, urllib.request\nwith contextlib.suppress(OSError):\n"
        f"    urllib.request.urlopen({url!r}).read()\n"
    )
    it.add_sdist(source, {"hook.py": fetches}, requires=[tool])
    it.lock(source)

    def is_built_again():
        shutil.rmtree(it.venv, ignore_errors=True)
        it.hooks()
        assert it.built() == [f"{source}==1.0"]
        return bool(it.hooks())

    assert is_built_again() and f"{tool}-2.0" in it.had(source) and not is_built_again()
    it.cluster.revoke(f"pkg:pypi/{tool}@2.0")
    eventually(is_built_again)
    assert f"{tool}-1.0" in it.had(source) and not is_built_again()
    it.cluster.revoke(f"pkg:pypi/{fetched}@1.0")
    eventually(is_built_again)
    assert [*it.home.glob("store/*/attached-wheel-*")]
    it.cluster.revoke(f"pkg:pypi/{source}@1.0")
    eventually(lambda: not [*it.home.glob("store/*/attached-wheel-*")])
    shutil.rmtree(it.venv)
    assert source in it.keel("install", code=3).stderr and not it.hooks()


def test_no_build_runs_stopped_code(it):
    it.publish(wheel(it.dist, it.name))
    it.plain("pip", "install", "--no-index", "--target", "copy", *it.dist.glob("*.whl"))
    it.cluster.revoke(f"pkg:pypi/{it.name}@1.0")
    it.lock_project(requires=[f"{it.name}==1.0"])
    assert f"refused pkg:pypi/{it.name}" in it.keel("install", code=1).stderr and not it.hooks()
    it.lock_project()
    it.write("hook.py", f"import sys; sys.path.append('copy'); import {it.name}; open('ran', 'w')")
    assert it.name in it.keel("install", code=3).stderr
    assert it.hooks() and not (it.project / "ran").exists()


def test_it_builds_below_an_outer_gate_and_without_one(it):
    it.lock_project()
    for before in (["run", "--"], ["run", "--no-gate", "--"]):
        shutil.rmtree(it.venv, ignore_errors=True)
        said = it.keel(*before, *it.cluster.program, "install", "--json").json
        assert (said["built"], said["commands"]) == (["app==1.0"], [])


def test_what_a_new_editable_puts_on_the_path_is_judged(it):
    it.publish(wheel(it.dist, it.name))
    it.lock_project()
    it.plain("pip", "install", "--no-index", "--target", "src", *it.dist.glob("*.whl"))
    it.cluster.revoke(f"pkg:pypi/{it.name}@1.0")
    assert it.name in it.keel("install", code=3).stderr and not it.venv.exists()


def test_an_sdist_of_other_bytes_than_the_locked_ones_is_not_built(it):
    it.add_sdist(it.name)
    it.lock(it.name)
    text = (it.project / "uv.lock").read_text()
    at = text.index("sha256:") + len("sha256:")
    it.write("uv.lock", text[:at] + "0" * 64 + text[at + 64 :])
    assert "lockfile's hash" in it.keel("install", code=1).stderr and not it.hooks()


def test_a_build_has_bytecode_and_nothing_that_an_earlier_one_has_edited(it):
    it.env.pop("PYTHONDONTWRITEBYTECODE", None)
    it.publish(wheel(it.dist, it.name, files={"edited.py": "x = 1\n", "plain.py": "x = 1\n"}))
    it.lock_project(requires=[it.name])
    it.write(
        "hook.py",
        "import importlib.util as util\n"
        "paths = [util.find_spec(it).origin for it in ('plain', 'edited')]\n"
        "cached = [os.path.exists(util.cache_from_source(it)) for it in paths]\n"
        "if not os.path.exists('seen'):\n"
        "    os.unlink(paths[1]); pathlib.Path(paths[1]).write_text('x = 2\\n')\n"
        "import plain, edited\n"
        "print(cached, edited.x, file=open('seen', 'a'))\n",
    )
    for _ in range(2):
        shutil.rmtree(it.venv, ignore_errors=True)
        assert it.built()
    seen = (it.project / "seen").read_text().splitlines()
    assert (seen[0], seen[2]) == ("[True, True] 2", "[True, True] 1")
    assert not [*it.home.glob("store/.*")]


def test_uv_builds_what_keel_cannot(it, upstream):
    def goes_to_uv(**how):
        shutil.rmtree(it.venv, ignore_errors=True)
        said = it.keel("install", "--json", **how).json
        return not said["built"] and said["commands"] and "app-1.0" in it.installed()

    it.lock_project(rest='[tool.uv]\nconfig-settings = { a = "b" }')
    assert goes_to_uv()
    it.lock_project(rest='[tool.uv]\ncache-keys = ["**/*.rs"]')
    assert goes_to_uv()
    it.write("own/pyproject.toml", pyproject(it.name))
    upstream.add_python(it.name, "9.0")
    it.lock_project(requires=[it.name], rest=f'[tool.uv.sources]\n{it.name} = {{ path = "own" }}')
    assert goes_to_uv() and f"{it.name}-1.0" in it.had("app")
    it.lock_project()
    it.write("package.json", "{}")
    it.write("package-lock.json", '{"lockfileVersion": 3, "packages": {"": {}}}')
    assert not it.keel("install", "--json").json["built"]  # it may need the other tree
    it.lock_project()
    it.write("hook.py", "raise SystemExit('the words of the backend')")
    shutil.rmtree(it.venv)
    assert "the words of the backend" in it.keel("install", "--only=pypi", code=1).stderr


WAITS = "import time\nopen('started', 'w')\nwhile not os.path.exists('go'): time.sleep(0.05)\n"


@contextmanager
def in_its_build(it, *options):
    it.write("hook.py", WAITS)
    words = *it.cluster.program, "install", *options
    heeding = partial(signal.signal, signal.SIGINT, signal.SIG_DFL)  # a background job ignores it
    options = {"cwd": it.project, "env": it.env, "stderr": PIPE, "text": True}
    with Popen(words, preexec_fn=heeding, **options) as install:
        try:
            eventually((it.project / "started").exists)
            yield install
        finally:
            (it.project / "go").touch()


@pytest.mark.parametrize("has_agent", [False, True])
def test_the_tree_stays_locked_until_the_build_of_a_killed_install_has_ended(it, has_agent):
    it.lock_project()
    if not has_agent:
        it.keel("agent", "--stop")
    with in_its_build(it) as install:
        install.kill()
        install.wait()
        assert "has been at work" in it.keel("install", "--timeout=1", code=1).stderr
        assert not it.venv.exists()
    assert it.built()


@pytest.mark.parametrize("stopped", ["dependency", "tool"])
def test_a_stop_during_a_build_leaves_the_tree_as_it_was(it, stopped):
    it.publish(*(wheel(it.dist, f"{it.name}{name}") for name in ("dependency", "tool")))
    it.lock_project(f"{it.name}dependency", requires=[f"{it.name}tool"])
    with in_its_build(it) as install:
        it.cluster.revoke(victim := f"pkg:pypi/{it.name}{stopped}@1.0")
        eventually(lambda: it.keel("fetch", victim, "--to", it.folder, code=None).returncode == 3)
        (it.project / "go").touch()
        assert victim in install.communicate()[1]
    assert install.returncode == 3 and not it.venv.exists()


def test_a_builds_requirement_that_is_stopped_while_the_tree_is_finished_refuses_it(it):
    it.publish(wheel(it.dist, it.name))
    it.lock_project(requires=[it.name])
    code, said = revoke_during("finishing", it, victim := f"pkg:pypi/{it.name}@1.0")
    assert code == 3 and victim in said and not it.venv.exists(), said


def test_a_build_may_outlast_the_timeout_and_the_beat(tmp_path):
    with running_cluster(tmp_path / "own", mirrors=1, max_age=MAX_AGE) as cluster:
        it = Project(cluster, tmp_path)
        it.env["HOOKS"] = os.devnull
        with it.stack:
            it.publish(wheel(it.dist, "toy", files={"toy_backend.py": BACKEND}))
            it.lock_project("toy")
            it.keel("agent", "--stop")
            with in_its_build(it, f"--timeout={MAX_AGE}") as install:
                time.sleep(MAX_AGE + 1)
                (it.project / "go").touch()
                assert not install.communicate()[1]
    assert it.installed() == ["app-1.0", "toy-1.0"]


@pytest.mark.parametrize("ended", ["the agent", "the command"])
def test_a_build_ends_with_what_waits_for_it(it, ended):
    it.lock_project()
    with in_its_build(it) as install:
        if ended == "the agent":
            it.kill_agent()
            (it.project / "go").touch()
        else:
            install.send_signal(signal.SIGINT)
        install.communicate(timeout=240)
    assert install.returncode == (0 if ended == "the agent" else 130)
    assert it.venv.exists() == (ended == "the agent")


def test_an_sdist_is_unpacked_with_its_modes_and_times_and_only_into_its_folder(tmp_path):
    def extracted(files):
        content = tar_bytes(files)
        entry = Entry("pypi", "a", "1", "a-1.tar.gz", b"", len(content))
        return extract(entry, content, tmp_path / "in" / str(len(files)))

    top = extracted({"./a-1/b/run": "#!/bin/sh", "a-1/plain": "x", "a-1/é": ""})
    assert top.name == "a-1" and (top / "plain").read_text() == "x"
    assert [os.access(top / it, os.X_OK) for it in ("b/run", "plain")] == [True, False]
    assert (top / "plain").stat().st_mtime == 1577836800
    for outside in ("a-1/../../out", str(tmp_path / "in/out")):
        with pytest.raises(KeelError, match="leads out"):
            extracted({outside: ""})
    assert not (tmp_path / "in/out").exists()


@pytest.mark.parametrize("builder", ["keel", "uv"])
@pytest.mark.parametrize("kind", ["sdist", "folder"])
def test_an_installed_build_ends_with_a_stop_of_what_has_made_it(it, kind, builder):
    it.publish(*(wheel(it.dist, it.name, version) for version in ("1.0", "2.0")))
    rest = '[tool.uv]\nconfig-settings = { a = "b" }' * (builder == "uv")
    if kind == "sdist":
        it.add_sdist(name := f"{it.name}source", requires=[it.name])
        it.lock(name, more=rest)
    else:
        name = "app"
        it.lock_project(requires=[it.name], rest=rest)
    it.keel("install")
    it.hooks()
    it.keel("install")
    assert f"{it.name}-2.0" in it.had(name) and not it.hooks()
    it.cluster.revoke(f"pkg:pypi/{it.name}@2.0", "--wait")
    it.keel("agent", "--stop")
    said = it.keel("install", "--ignore-scripts", "--no-agent", code=3).stderr
    assert f"{it.name}@2.0" in said and f"{name} may have been built with it" in said
    it.keel("install")
    assert f"{it.name}-1.0" in it.had(name) and it.hooks()
    it.keel("install")
    it.keel("install", "--ignore-scripts")
    assert not it.hooks()


def test_a_folder_that_was_built_out_of_keels_sight_is_built_again_once(it):
    it.lock_project()
    it.run("uv", "sync", "--frozen", "--no-install-project")
    it.run("uv", "pip", "install", "-e", ".")
    assert it.built() == ["app==1.0"] and not it.built()


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_a_backend_on_pythonpath_builds_nothing_for_pip_or_for_other_projects(it, installer):
    it.add_sdist(it.name)
    it.lock(it.name) if installer == "uv" else it.require(f"{it.name}==1.0")
    it.write("elsewhere/toy_backend.py", BACKEND.replace('"x = 1"', '"x = 2"'))
    for env in ({"PYTHONPATH": str(it.project / "elsewhere")}, {}):
        shutil.rmtree(it.venv, ignore_errors=True)
        assert it.built(env=env)
        is_foreign = bool(env) and installer == "uv"  # as under uv itself
        assert (it.site / f"{it.name}.py").read_text() == f"x = {1 + is_foreign}"


def test_with_requirements_a_build_notes_a_python_that_lasts(it):
    backend = BACKEND.replace('"x = 1"', '__import__("sys").executable')
    it.publish(wheel(it.dist, it.name, files={"noting.py": backend}))
    it.write(
        "pyproject.toml", pyproject("app", requires=[it.name]).replace("toy_backend", "noting")
    )
    it.require(".")
    it.keel("install")
    assert (it.site / "app.py").read_text() == f"{it.venv}/bin/python"


@pytest.mark.parametrize("line", ["NAME==1.0 --config-settings=a=b", "./own -C a=b"])
def test_a_lines_own_settings_reach_its_build(it, line):
    backend = BACKEND.replace('"x = 1"', "repr(config_settings)")
    files = {"pyproject.toml": pyproject(it.name).replace("[tool]", 'backend-path = ["."]\n[tool]')}
    for name, text in (files := files | {"toy_backend.py": backend}).items():
        it.write(f"own/{name}", text)
    it.add_sdist(it.name, files)
    it.require(line.replace("NAME", it.name))
    it.keel("install")
    assert (it.site / f"{it.name}.py").read_text() == "{'a': 'b'}"


def test_the_projects_own_wheel_is_built_before_anything_is_staged_in_its_folder(it):
    it.publish(wheel(it.dist, it.name))
    it.write("pyproject.toml", pyproject("app"))
    seen = "print(*pathlib.Path().rglob('*.py'), file=open('seen', 'a'))"
    it.write("hook.py", f"import time; time.sleep(1); {seen}")
    it.require(f"{it.name}==1.0", ".")
    assert it.built() and {*(it.project / "seen").read_text().split()} == {"hook.py"}


def test_the_users_own_lock_on_the_project_does_not_hold_up_its_build(it):
    it.lock_project()
    it.plain("flock", ".", "timeout", "-s", "KILL", "120", *it.cluster.program, "install")
    assert "app-1.0" in it.installed()


@pytest.mark.parametrize("other", ["keel", "keel with another TMPDIR", "uv"])
def test_builds_of_one_folder_take_turns(it, other):
    backend = '"setuptools.build_meta"\nbackend-path = ["."]'
    it.write("common/pyproject.toml", pyproject("common").replace('"toy_backend"', backend))
    it.write("common/setuptools/build_meta.py", "from toy_backend import *")
    alone = "import time; os.mkdir('build'); time.sleep(4); os.rmdir('build')"
    builds = "import traceback\nif 'build_wheel' in [it.name for it in traceback.extract_stack()]:"
    it.write("common/hook.py", f"{builds}\n try: {alone}\n except OSError: open('met', 'w')")
    for name in "ab":
        rest = '[tool.uv]\npackage = false\nsources = { common = { path = "../common" } }'
        it.write(f"{name}/pyproject.toml", pyproject(name, ["common"], rest=rest))
        it.run("uv", "lock", cwd=it.project / name)
    second = ["run", "--", "uv", "sync", "--frozen"] if other == "uv" else ["install"]
    env = {"TMPDIR": str(it.folder)} if "TMPDIR" in other else {}
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(it.built, cwd=it.project / "a")
        it.keel(*second, cwd=it.project / "b", env=env)
    assert first.result() and not (it.project / "common/met").exists()


@pytest.mark.parametrize(
    "command", ["uv cache clean", "uv cache clean NAME", "pip cache purge", "pip cache remove NAME"]
)
def test_a_kept_wheel_goes_when_the_installers_cache_is_cleaned(it, command):
    it.add_sdist(it.name)
    if command.startswith("uv"):
        it.lock(it.name)
    else:
        it.require(f"{it.name}==1.0")

    def is_built_again():
        shutil.rmtree(it.venv, ignore_errors=True)
        it.hooks()
        return it.built() and it.hooks()

    assert is_built_again() and not is_built_again()
    if "NAME" in command:
        it.run(*command.replace("NAME", "other").split())
        assert not is_built_again()
    it.run(*command.replace("NAME", it.name).split())
    assert is_built_again() and not is_built_again()
    assert "cannot read" not in it.keel("check", it.home, it.venv).stderr


@pytest.mark.parametrize("line", ["NAMEsource==1.0", "./own", "--pre\n./own"])
def test_a_build_that_another_list_has_left_does_not_outlast_such_a_stop(it, line):
    it.publish(*(wheel(it.dist, it.name, version) for version in ("1.0", "2.0")))
    it.add_sdist(name := f"{it.name}source", requires=[it.name])
    it.write("own/pyproject.toml", pyproject(name, requires=[it.name]))
    it.require("toy==1.0", line.replace("NAME", it.name))
    it.write("dev.txt", "toy==1.0")
    it.keel("install")
    it.cluster.revoke(f"pkg:pypi/{it.name}@2.0", "--wait")
    assert f"{name} may have been built" in it.keel("install", "-r", "dev.txt", code=3).stderr
    it.keel("install")
    it.keel("install", "-r", "dev.txt")
    assert f"{it.name}-1.0" in it.had(name)

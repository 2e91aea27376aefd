"""`keel install` gives the environment that uv or pip gives."""

import codecs
import csv
import itertools
import os
import shutil
import sys

import pytest

from bench.python_trees import compare_trees, environment_snapshot
from bench.trees import differences
from keelmirror.install.store.spares import FEWEST_FILES
from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.pypi.interpreters import describe
from tests.support.cluster import running_cluster
from tests.support.installing import DIES_AT_A_RENAME
from tests.support.packages import sdist, wheel
from tests.support.python_projects import SITE, PythonProject, publish_wheels
from tests.support.pythons import sha256
from tests.support.upstream import running_upstream

PIP = ("-r", "requirements.txt")


@pytest.fixture(scope="module")
def upstream(tmp_path_factory):
    with running_upstream(tmp_path_factory.mktemp("upstream")) as upstream:
        yield upstream


@pytest.fixture(scope="module")
def stocked(upstream, tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("keel"), **upstream.options) as cluster:
        publish_wheels(cluster, tmp_path_factory.mktemp("wheels"))
        yield cluster


@pytest.fixture
def it(stocked, tmp_path):
    project = PythonProject(stocked, tmp_path)
    with project.stack:
        yield project


def same_tree(it, *options, work="work", warm=False):
    """Gives the paths of the installer's tree."""
    expected, faults = compare_trees(it.project, it.folder / work, it.env, options, warm)
    assert not faults, "\n".join(faults)
    return set(expected)


def names(paths):
    return {it.split("/")[3].removesuffix(".dist-info") for it in paths if it.endswith("/WHEEL")}


def left_to_installer(result, reason):
    [line] = {
        it.partition(", so running")[0] for it in result.stderr.splitlines() if "running `" in it
    }
    assert reason in line


@pytest.mark.parametrize(
    ("options", "present", "absent"),
    [
        ((), {"flask-3.1.1", "forked-2.0", "more-1.0", "inner-1.0", "linter-1.0"}, "windows-1.0"),
        (("--no-dev", "--extra=old"), {"either-1.0"}, "devtool-1.0"),
        (("--extra=new", "--group=docs", "--compile"), {"either-2.0", "docs-1.0"}, "either-1.0"),
        (("--all-groups", "--no-group=dev"), {"docs-1.0", "linter-1.0"}, "devtool-1.0"),
    ],
)
def test_uv_lock_with_forks_conflicts_extras_groups_and_a_workspace(it, options, present, absent):
    it.lock_workspace()
    found = names(same_tree(it, *options))
    assert present <= found
    assert absent not in found


@pytest.mark.option(
    *("install --extra", "install --all-extras", "install --group", "install --no-group"),
    *("install --all-groups", "install --no-dev", "install --python", "install --compile"),
)
def test_each_option_changes_only_what_differs(it):
    groups = "[dependency-groups]\ndev = ['devtool']\na = ['linter']\nb = ['docs']\n"
    it.lock("leaf", more=f"optional-dependencies = {{ x = ['inner'], y = ['more'] }}\n{groups}")
    it.keel("install", "--no-dev", "--compile", "--python", sys.executable)
    kept = next(it.site.glob("leaf/__pycache__/*.pyc")).stat()
    assert it.installed() == ["leaf-1.0"]
    it.keel("install", "--extra", "X", "--group", "a")
    assert it.installed() == ["devtool-1.0", "inner-1.0", "leaf-1.0", "linter-1.0"]
    it.keel("install", "--all-extras", "--all-groups", "--no-group", "a", "--no-dev")
    assert it.installed() == ["docs-1.0", "inner-1.0", "leaf-1.0", "more-1.0"]
    assert next(it.site.glob("leaf/__pycache__/*.pyc")).stat().st_ctime_ns == kept.st_ctime_ns


@pytest.mark.option("install --compile-bytecode")
def test_bytecode_can_be_asked_for_in_uvs_words(it):
    it.lock("leaf")
    it.keel("install", "--compile-bytecode")
    assert [*it.site.glob("leaf/__pycache__/*.pyc")]


def test_a_workspace_whose_root_is_no_project(it):
    it.write("m/pyproject.toml", "[project]\nname = 'm'\nversion = '0'\ndependencies = ['leaf']\n")
    groups = "[dependency-groups]\ndev = ['odd[more]']\n"
    it.write("pyproject.toml", f"{groups}[tool.uv.workspace]\nmembers = ['m']\n")
    it.run("uv", "lock")
    assert names(same_tree(it)) == {"leaf-1.0", "odd-1.0", "more-1.0", "spaced-1.0"}
    it.keel("install", cwd=it.project / "m")
    assert it.installed() == ["leaf-1.0"]


@pytest.mark.parametrize("form", ["hashes", "plain", "pylock"])
def test_what_uv_exports_is_installed_as_pip_does(it, form):
    it.lock_workspace()
    file = "pylock.toml" if form == "pylock" else "requirements.txt"
    it.run("uv", "export", "--frozen", "-o", file, *["--no-hashes"] * (form == "plain"))
    paths = same_tree(it, "-r", file)
    assert {"flask-3.1.1", "tagged-1.0", "forked-2.0"} <= names(paths)
    assert f"bin/__pycache__/rewritten.{sys.implementation.cache_tag}.pyc" in paths


@pytest.mark.parametrize("work", ["a space", "long" * 30])
def test_scripts_in_a_folder_that_no_shebang_can_name(it, work):
    it.lock("odd")
    it.require("odd==1.0", "spaced==1.0")
    for number, options in enumerate([(), PIP]):
        same_tree(it, *options, work=f"{work}{number}")
        script = it.folder / f"{work}{number}/project/.venv/bin/odd"
        assert it.plain(script).stdout == "odd 1.0\n"


@pytest.mark.parametrize(
    "lines", [("a-over==1.0", "z-under==1.0", "b-under==1.0"), ("z-under==1.0", "b-under==1.0")]
)
def test_of_two_wheels_with_one_file_the_same_one_wins_as_under_pip(it, lines):
    it.require(*lines)
    assert f"{SITE}/shared.py" in same_tree(it, *PIP)


@pytest.mark.parametrize("source", ["upstream", "published"])
@pytest.mark.parametrize("versions", ["1.0 1.0+cpu.2 1.0+cpu.10 1.0.1+cpu", "1.0+cpu.10"])
def test_a_pin_takes_the_newest_local_version_as_pip_does(it, upstream, source, versions):
    for version in versions.split():
        if source == "upstream":
            upstream.add_python(it.name, version)
        else:
            it.publish(wheel(it.dist, it.name, version))
    it.require(f"{it.name}==1.0")
    assert names(same_tree(it, *PIP)) == {f"{it.name}-1.0+cpu.10"}
    it.keel("install")
    it.cluster.revoke(f"pkg:pypi/{it.name}@1.0%2Bcpu.10")
    assert "revoked" in it.keel("install", "--ignore-scripts", code=3).stderr  # as it is in place


@pytest.mark.parametrize(
    ("yanked", "taken"),
    [("", "local"), ("local", "own"), ("local own", "any"), ("local own any", "local")],
)
def test_a_yanked_file_is_the_last_choice_as_under_pip(it, upstream, yanked, taken):
    kinds = {
        "local": ("1.0+a", "py3"),
        "own": ("1.0", f"py3{sys.version_info[1]}"),
        "any": ("1.0", "py3"),
    }
    for kind, (version, python) in kinds.items():
        listed, files = {"yanked": kind in yanked and "broken"}, {f"{it.name}/{kind}": ""}
        upstream.add_python(it.name, version, tag=f"{python}-none-any", files=files, listed=listed)
    it.require(f"{it.name}==1.0")
    assert f"{SITE}/{it.name}/{taken}" in same_tree(it, *PIP)
    assert ("is yanked: broken" in it.keel("install").stderr) == (taken in yanked)


def test_a_yanked_wheel_gives_way_to_the_sdist(it, upstream):
    upstream.add_python(it.name, listed={"yanked": True}, files={f"{it.name}/yanked": ""})
    upstream.add_python(it.name, build=sdist)
    it.require(f"{it.name}==1.0")
    assert it.keel("install", "--json").json["built"] == [f"{it.name}==1.0"]
    assert it.installed() and not (it.site / it.name / "yanked").exists()


@pytest.mark.parametrize("installer", ["uv", "pip"])
def test_an_upgrade_leaves_what_the_installer_leaves(it, installer):
    def change(*pins):
        it.lock(*pins) if installer == "uv" else it.require(*pins)

    def upgraded(*command):
        shutil.rmtree(it.venv, ignore_errors=True)
        change("moving==1.0", "odd==1.0", "spaced==1.0", "leaf==1.0", "z-under==1.0")
        it.keel("install")
        it.plain(it.venv / "bin/python", "-Oc", "import moving.v1.only, odd.sets")
        (it.site / "odd/users.txt").write_text("not in RECORD")
        change("moving==2.0", "a-over==1.0", *["z-under==1.0"] * (installer == "pip"))
        said = it.keel(*command)
        return environment_snapshot(it.venv), said.stderr

    pip = ("pip", "--python", it.venv / "bin/python", "install", *PIP)
    expected, _ = upgraded("run", "--", *(pip if installer == "pip" else ("uv", "sync")))
    found, said = upgraded("install")
    assert not (faults := differences(expected, found)), "\n".join(faults)
    assert "running `" not in said
    assert ("leaf-1.0" in it.installed()) == (installer == "pip")
    assert not (it.site / "moving/v1/only.py").exists()


@pytest.mark.option("install -r", "install --requirement", "install --no-compile")
def test_bytecode_is_compiled_once_and_stays_valid(it):
    it.require("leaf==1.0")
    stamps = []
    for _ in range(2):
        it.keel("install", *PIP)
        [compiled] = it.site.glob("leaf/__pycache__/*.pyc")
        [stored] = it.home.glob("store/*/attached-pyc-*/0")
        stamps.append(stored.stat().st_mtime_ns)
        source = it.python("import leaf; print(leaf.main.__code__.co_filename)")
        assert source == str(it.site / "leaf/__init__.py")
        said = it.plain(it.venv / "bin/python", "-vc", "import leaf").stderr
        assert f"{compiled} matches" in said
        shutil.rmtree(it.venv)
    assert stamps[0] == stamps[1]
    it.keel("install", "--requirement", "requirements.txt", "--no-compile")
    assert not [*it.site.rglob("*.pyc")]


def test_bytecode_is_checked_by_hash_for_reproducible_builds(it):
    it.require("leaf==1.0")
    it.keel("install")
    shutil.rmtree(it.venv)
    it.env["SOURCE_DATE_EPOCH"] = "1700000000"
    same_tree(it, *PIP)


def test_the_installer_builds_what_has_no_wheel_afterwards(it):
    it.lock_editable("leaf", "source-only")
    assert "left out" in it.keel("install", "--ignore-scripts").stderr
    assert it.installed() == ["leaf-1.0"]
    with_settings = it.keel("install", env={"UV_NO_BUILD_ISOLATION": "1"})
    left_to_installer(with_settings, "app and 1 more must be built")
    assert it.installed() == ["app-0", "leaf-1.0", "source_only-1.0"]
    shutil.rmtree(it.venv)
    it.require("leaf==1.0", "source-only==1.0", "-e .")
    left_to_installer(it.keel("install", *PIP, env={"PIP_PRE": "1"}), "must be built")
    assert it.installed() == ["app-0", "leaf-1.0", "source_only-1.0"]


@pytest.mark.parametrize(
    ("lines", "reason", "installed"),
    [
        (["leaf"], "leaf is not pinned", ["leaf-1.0"]),
        (["odd==1.0"], "odd needs spaced>=1", ["odd-1.0", "spaced-1.0"]),
        (["odd[more]==1.0", "spaced==1"], "needs more", ["more-1.0", "odd-1.0", "spaced-1.0"]),
        (["--no-binary=docs", "leaf==1.0"], "--no-binary", ["leaf-1.0"]),
        (["leaf==1.0", f"docs==1.0 --hash=sha256:{'0' * 64}"], "leaf has no hash", []),
        (["-c constraints.txt", "moving==2.0"], "not <2", []),
    ],
)
def test_other_requirements_go_to_pip_whole(it, lines, reason, installed):
    it.require(*lines)
    it.write("constraints.txt", "moving<2\n")
    result = it.keel("install", code=None)
    left_to_installer(result, reason)
    assert (it.installed(), bool(result.returncode)) == (installed, not installed)


def test_what_is_not_understood_goes_to_uv_whole(it):
    it.lock("leaf")
    left_to_installer(it.keel("install", env={"UV_NO_EDITABLE": "1"}), "no-editable")
    assert it.installed() == ["leaf-1.0"]
    left_to_installer(it.keel("install", "--extra=absent", code=2), "no extra 'absent'")
    lock = it.project / "uv.lock"
    lock.write_text(lock.read_text().replace('name = "leaf"\n', 'name = "leaf"\nnovel = 1\n'))
    left_to_installer(it.keel("install", code=None), "'novel'")


def test_a_lockfile_without_the_project_is_refused_as_uv_does(it):
    it.lock("leaf")
    manifest = it.project / "pyproject.toml"
    manifest.write_text(manifest.read_text().replace('"app"', '"renamed"'))
    assert "does not have the project renamed" in it.keel("install", code=1).stderr
    assert not it.venv.exists()
    assert it.run("uv", "sync", "--frozen", code=None).returncode
    manifest.write_text(manifest.read_text().replace('"renamed"', '""'))
    left_to_installer(it.keel("install", code=2), "has no name")


@pytest.mark.parametrize("where", ["file", "variable", "settings", "folder", "uv", "uv-hashed"])
def test_a_private_index_never_gives_the_namesake_in_the_catalog(it, upstream, where):
    upstream.add_python(name := it.name)
    it.keel("fetch", f"pkg:pypi/{name}@1.0", "--to", it.user)
    private = wheel(it.dist / name, name, files={f"{name}/private": ""})
    index = it.serve(it.dist)
    it.require(*[f"-i {index}"] * (where == "file"), f"{name}==1.0")
    if where == "variable":
        it.env["PIP_INDEX_URL"] = index
    elif where == "settings":
        it.write("pip.conf", f"[install]\nindex_url = {index}\n")
        it.env["PIP_CONFIG_FILE"] = "pip.conf"
    elif where == "folder":
        it.require(f"-f ../dist/{name}", f"{name}==1.0")
    elif where.startswith("uv"):
        it.write("pyproject.toml", f"[project]\nname='a'\nversion='0'\ndependencies=['{name}']\n")
        it.plain("uv", "lock", "--default-index", index)
        lock, hashed = it.project / "uv.lock", f'.whl", hash = "sha256:{sha256(private)}"'
        lock.write_text(lock.read_text().replace('.whl"', hashed if "hashed" in where else '.whl"'))
    result = it.keel("install", code=None)
    if where == "uv-hashed":
        assert "does not match the lockfile's hash" in result.stderr
        assert not it.venv.exists()
    else:
        left_to_installer(result, "private index")
    if where != "folder":  # of two equal names, pip may take either
        assert not it.installed() or (it.site / name / "private").exists()


def test_a_hash_that_no_file_has_installs_nothing(it):
    hashes = {"leaf": sha256(wheel(it.dist, "leaf")), "docs": "0" * 64}
    it.require(*(f"{name}==1.0 --hash=sha256:{digest}" for name, digest in hashes.items()))
    assert "docs@1.0 does not match the lockfile's hash" in it.keel("install", code=1).stderr
    assert not it.venv.exists()


@pytest.mark.parametrize("path", ["scripts/python3", "data/bin/python", "data/lib64/x"])
def test_a_wheel_that_would_replace_part_of_the_environment_is_left_to_uv(it, path):
    it.publish(wheel(it.dist, it.name, files={f"{it.name}-1.0.data/{path}": "#!/bin/false"}))
    it.lock(it.name)
    left_to_installer(it.keel("install", code=None), f"{it.name}-1.0-py3-none-any.whl")
    assert it.python("print('works')") == "works"


def test_files_from_windows_give_the_same_environment(it):
    it.lock("odd[more]")
    it.write(".python-version", "# Ours\n\n{}.{}\n".format(*sys.version_info))
    it.require(
        "# Pins", "", "ODD [More] == 1.0  # why", "Spaced==1 \\", " ; os_name != 'nt'", "more==1.0"
    )

    def environments():
        for options in ((), PIP):
            assert "running `" not in it.keel("install", *options).stderr
            yield environment_snapshot(it.venv)
            shutil.rmtree(it.venv)

    clean = [*environments()]
    for path in it.project.iterdir():
        path.write_bytes(codecs.BOM_UTF8 + path.read_bytes().replace(b"\n", b"\r\n"))
    assert [*environments()] == clean


def test_only_the_nearest_settings_of_a_project_count(it):
    (it.folder / "uv.toml").write_text("compile-bytecode = true\n")
    it.lock("leaf")
    assert f"{SITE}/leaf/__pycache__" in same_tree(it)
    it.lock("leaf", more="[tool.uv]\npackage = false\n")
    assert f"{SITE}/leaf/__pycache__" not in same_tree(it, work="again")


@pytest.mark.parametrize("name", ["next-year", "exclude-next-year", "build-next-year"])
def test_an_unknown_setting_goes_to_uv_whatever_its_value(it, name):
    it.lock("leaf")
    for value in ("0", "1"):
        env = {f"UV_{name.upper().replace('-', '_')}": value}
        left_to_installer(it.keel("install", env=env), f"uv's setting {name} is set")
    assert "running `" not in it.keel("install", env={"UV_NO_BINARY": "0"}).stderr


@pytest.mark.parametrize(
    ("lock", "before", "added"),
    [
        ("uv.lock", "hash = ", "next-year = 1, "),
        ("pylock.toml", "created-by = ", "next-year = 1\n"),
        ("pylock.toml", 'version = "1.0"\nindex', "next-year = 1\n"),
    ],
)
def test_an_unknown_field_of_a_lockfile_goes_to_the_installer(it, lock, before, added):
    it.lock("leaf==1.0")
    it.run("uv", "export", "--frozen", "--no-emit-project", "-o", "pylock.toml")
    (path := it.project / lock).write_text(path.read_text().replace(before, added + before))
    said = it.keel("install", *["-r", lock] * (lock != "uv.lock"), code=None)
    left_to_installer(said, "next-year")


def test_default_groups_that_changed_since_locking(it):
    groups = "[dependency-groups]\ndev = ['devtool']\nlint = ['linter']\n[tool.uv]\n"
    it.lock(more=f"{groups}default-groups = ['lint']\n")
    assert names(same_tree(it)) == {"linter-1.0"}
    manifest = it.project / "pyproject.toml"
    manifest.write_text(manifest.read_text().replace("['lint']", "'all'"))
    same_tree(it, work="again")


def test_no_package_of_an_interrupted_upgrade_looks_installed_unless_it_is(it):
    it.require("moving==1.0")
    it.keel("install", "--no-compile")
    shutil.copytree(it.venv, old := it.folder / "old", symlinks=True)
    it.require("moving==2.0")
    for last in itertools.count(0, 2):
        shutil.rmtree(it.venv)
        shutil.copytree(old, it.venv, symlinks=True)
        dying = (sys.executable, "-c", DIES_AT_A_RENAME, last)
        code = it.plain(*dying, "install", "--no-agent", "--no-compile", code=None).returncode
        for record in it.site.glob("*.dist-info/RECORD"):
            for path, _, size in csv.reader(record.read_text().splitlines()):
                assert not size or (it.site / path).stat().st_size == int(size)
        it.keel("install", "--no-compile")
        assert it.installed() == ["moving-2.0"]
        assert it.plain(it.venv / "bin/moving2").stdout == "moving 2.0\n"
        if code != 9:
            break
    assert (code, last > 8) == (0, True)


def test_a_damaged_plan_is_made_again(it):
    it.lock("odd")
    it.keel("install")
    whole = environment_snapshot(it.venv)
    shutil.rmtree(it.venv)
    plans = [path for path in (it.home / "python").iterdir() if b"spaced" in path.read_bytes()]
    assert plans
    for path in plans:
        path.write_bytes(path.read_bytes().replace(b"spaced", b"spaces"))
    it.keel("install")
    assert environment_snapshot(it.venv) == whole


def test_a_folder_of_other_wheels_is_no_reason_to_fall_back(it):
    wheel(it.dist, "leaf-other")
    it.require(f"-f {it.dist}", "leaf==1.0")
    assert "running `" not in it.keel("install").stderr


@pytest.mark.parametrize("installer", ["uv", "pip"])
def test_a_revoked_wheel_is_refused_whether_or_not_it_is_installed(it, installer):
    it.publish(wheel(it.dist, it.name, "1.0.0"))
    pins = (f"{it.name}==1.0.0", "leaf==1.0")
    it.lock(*pins) if installer == "uv" else it.require(*pins)
    it.keel("install")
    it.revoke()
    assert "revoked" in it.keel("install", code=3).stderr
    shutil.rmtree(it.venv)
    assert "revoked" in it.keel("install", "--ignore-scripts", code=3).stderr
    assert not it.venv.exists()


def test_the_environment_is_chosen_as_the_installer_chooses_it(it):
    it.lock("leaf")
    active = it.folder / "active"
    it.plain(sys.executable, "-m", "venv", "--without-pip", active)
    it.require("docs==1.0")
    it.keel("install", *PIP, env={"VIRTUAL_ENV": str(active)})
    assert (active / SITE / "docs").exists()
    assert not it.venv.exists()
    it.keel("install", env={"VIRTUAL_ENV": str(active), "UV_PROJECT_ENVIRONMENT": "named"})
    assert (it.project / "named" / SITE / "leaf").exists()
    it.write(".python-version", "# pinned\r\n3.99\r\n")
    left_to_installer(it.keel("install", code=2), "no Python 3.99")


def test_a_python_is_not_remembered_by_a_link_that_is_gone(it):
    it.plain(sys.executable, "-m", "venv", "--copies", "--without-pip", it.venv)
    request = InstallRequest(it.project, it.env, it.home)
    for link in (it.venv / "bin/first", it.venv / "bin/second"):
        link.symlink_to("python")
        assert describe(request, str(link)).executable == str(link)
        link.unlink()


@pytest.mark.parametrize("options", [(), PIP], ids=["uv", "pip"])
def test_an_environment_from_spare_folders_is_the_installers_own(it, options):
    many = {f"{it.name}/m{number}.py": f"n = {number}" for number in range(FEWEST_FILES)}
    it.publish(wheel(it.dist, it.name, "1.0.0", files=many))
    (it.require if options else it.lock)(f"{it.name}==1.0.0", "leaf==1.0", "moving==1.0")
    same_tree(it, *options, warm=True)


def test_a_broken_environment_is_made_anew_and_another_folder_is_left_alone(it):
    it.lock("leaf")
    it.keel("install")
    whole = environment_snapshot(it.venv)
    (it.venv / "bin/python").unlink()
    (it.site / "stray.py").touch()
    it.keel("install")
    assert differences(whole, environment_snapshot(it.venv)) == []
    (it.venv / "pyvenv.cfg").unlink()
    said = it.keel("install", code=1).stderr  # uv would empty the Python that it is linked to
    assert "it has no pyvenv.cfg" in said and "running `" not in said
    assert it.installed() == ["leaf-1.0"]
    shutil.rmtree(it.venv / "bin")
    left_to_installer(it.keel("install", code=None), "no virtual environment")
    assert it.installed() == ["leaf-1.0"]


def test_a_record_cannot_remove_what_is_outside_the_environment(it):
    it.lock("leaf")
    it.keel("install")
    (outside := it.project / "outside").mkdir()
    (outside / "kept").touch()
    (outside / "unlisted").touch()
    os.symlink(outside, it.site / "link")
    with open(it.site / "leaf-1.0.dist-info/RECORD", "a") as record:
        record.write(f"../../../../outside/kept,,\n{outside}/kept,,\nlink/kept,,\n../../..,,\n")
    it.lock()
    it.keel("install")
    assert it.installed() == []
    assert (outside / "kept").exists()
    assert it.python("print('works')") == "works"


def test_without_uv_its_lockfile_still_installs(it):
    it.lock("odd")
    it.keel("install", env={"PATH": f"{sys.base_prefix}/bin"})
    assert it.plain(it.venv / "bin/odd").stdout == "odd 1.0\n"
    assert "Checked 2 packages" in it.run("uv", "sync", "--frozen").stderr


@pytest.mark.parametrize("how", ["linked", "copied"])
@pytest.mark.parametrize("why", ["a setting", "bad settings", "poetry"])
def test_no_installer_gets_an_environment_that_stands_for_its_base_python(it, how, why):
    it.lock("leaf")
    it.keel("install")
    (it.venv / "pyvenv.cfg").unlink()
    if how == "copied":
        (it.venv / "bin/python").unlink()
        shutil.copy(os.path.realpath(sys.executable), it.venv / "bin/python")
    for name in ("uv", "poetry"):  # the real ones would change this machine's Python
        it.write(f"bin/{name}", "#!/bin/sh\ntouch started\n")
        (it.project / "bin" / name).chmod(0o755)
    if why == "poetry":
        (it.project / "uv.lock").rename(it.project / "poetry.lock")
    it.write("uv.toml", "audit = 1" if why == "bad settings" else "no-binary = true")
    said = it.keel("install", env={"PATH": f"{it.project}/bin:{it.env['PATH']}"}, code=1).stderr
    assert "it has no pyvenv.cfg" in said and not (it.project / "started").exists()

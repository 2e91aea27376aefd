"""What pip, uv and Poetry take and leave is judged, however their commands are written."""

import os
import shutil
import sys

import pytest

from tests.support.packages import sdist, wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python, sha256
from tests.support.tools import POETRY


@pytest.fixture
def py(trial, request):
    return Python(trial, getattr(request, "param", "uv"))


def using(*installers):
    return pytest.mark.parametrize("py", installers, indirect=True)


@using("pip", "uv")
def test_a_line_for_another_python_does_not_excuse_what_is_installed(py):
    py.bad_wheel()
    py.write("r.txt", f'{py.name}>=1; python_version >= "3"\n{py.name}<1; python_version < "3"\n')
    py.trial.run(*py.install, "-r", "r.txt")
    py.trial.revoke()
    assert REASON in py.trial.run(*py.install, "-r", "r.txt", code=3).stderr
    assert py.has(), "what was there before is not keel's to remove"


def test_a_uv_past_the_shim_that_leaves_a_stopped_package_fails_its_script(py):
    py.bad_wheel()
    py.write("r.txt", f'{py.name}>=1; python_version >= "3"\n{py.name}<1; python_version < "3"\n')
    script = ["sh", "-c", f"{BIN}/uv pip install -r r.txt; true"]
    py.trial.run(*script)
    py.trial.revoke()
    assert REASON in py.trial.run(*script, code=3).stderr


@using("pip", "uv")
def test_an_installed_wheel_is_judged_by_a_label_that_only_its_file_name_has(py):
    built = wheel(py.trial.dist, py.name, "1.0.0")
    labelled = built.rename(built.with_name(built.name.replace("1.0.0", "1.0.0+cu122")))
    py.trial.publish(labelled, wheel(py.trial.dist, app := f"app{py.name}", dependencies=[py.name]))
    py.trial.run("uv", "pip", "install", app, env={"UV_SKIP_WHEEL_FILENAME_CHECK": "1"})
    py.trial.victim += "%2Bcu122"
    py.trial.revoke()
    assert REASON in py.trial.run(*py.install, app, code=3).stderr


@using("uv", "poetry")
def test_a_sync_does_not_pass_with_the_files_of_a_revoked_wheel_of_a_sound_release(py):
    trial, tag = py.trial, f"py3{sys.version_info.minor}-none-any"
    bad = wheel(trial.dist, py.name, "1.0.0", files={f"{py.name}/steal.py": ""}, tag=tag)
    py.publish(wheel(trial.dist, py.name, "1.0.0"), bad)
    py.project(py.name)
    trial.run(py.installer, "sync")
    assert (py.site / py.name / "steal.py").exists()
    trial.victim = f"sha256:{sha256(bad)}"
    trial.revoke()
    for name in ("uv.lock", "poetry.lock"):
        (trial.project / name).unlink(missing_ok=True)
    trial.run(py.installer, "lock")
    assert REASON in trial.run(py.installer, "sync", code=3).stderr
    trial.run("uv", "pip", "uninstall", py.name)
    trial.run(py.installer, "sync")
    assert py.has() and not (py.site / py.name / "steal.py").exists()


@pytest.mark.parametrize("named_by", ["PATH", "settings"])
def test_uvs_environment_is_judged_however_it_is_named(py, named_by):
    py.bad_wheel()
    py.publish(wheel(py.trial.dist, app := f"app{py.name}", dependencies=[py.name]))
    (elsewhere := py.trial.folder / "elsewhere").mkdir()
    if named_by == "PATH":
        py.trial.env["PATH"] = f"{py.venv}/bin:{py.trial.env['PATH']}"
    else:
        (elsewhere / "uv.toml").write_text(f'[pip]\npython = "{py.python}"\n')
    py.trial.run(*py.install, app, cwd=elsewhere)
    assert py.has()
    py.trial.revoke()
    assert REASON in py.trial.run(*py.install, app, cwd=elsewhere, code=3).stderr


@pytest.mark.parametrize(
    "setting", ["all-extras = true", 'extra = ["a"]', 'target = "t"', 'prefix = "p"']
)
def test_uv_names_its_environment_whatever_its_settings_ask_for(py, setting):
    py.bad_wheel()
    py.publish(wheel(py.trial.dist, app := f"app{py.name}", dependencies=[py.name]))
    more = f"optional-dependencies.a = []\n[tool.uv.pip]\n{setting}\n"
    command = [*py.install, "-r", py.write("pyproject.toml", project("own", app, more=more))]
    py.trial.run(*command)
    py.trial.revoke()
    assert REASON in py.trial.run(*command, code=3).stderr


@pytest.mark.mounts
def test_asking_uv_runs_no_installed_code_outside_an_isolated_commands_network(py):
    seen, network = py.trial.folder / "seen", "/proc/self/ns/net"
    note = f"import os; print(os.readlink({network!r}), file=open({str(seen)!r}, 'a'))\n"
    (py.site / "note.pth").write_text(note)
    py.trial.keel("run", "--isolate", "--", *py.install, py.bad_wheel())
    assert py.has() and os.readlink(network) not in seen.read_text()


def project(name, *needs, more=""):
    return f'[project]\nname = "{name}"\nversion = "1"\ndependencies = {list(needs)}\n{more}'


def source(folder):
    return f'[tool.uv.sources]\nNAME = {{ path = "{folder}/WHEEL" }}\n'


def workspace(member, wheels):
    root = f'[tool.uv.workspace]\nmembers = ["{member}"]\n[tool.uv.sources]\nlib.workspace = true\n'
    own = project("lib", "NAME", more=f"[tool.uv]\npackage = false\n{source(wheels)}")
    return {"a/pyproject.toml": project("a", "lib", more=root), f"a/{member}/pyproject.toml": own}


ROOT = project("a", more=f'[tool.uv.workspace]\nmembers = ["lib"]\n{source("../w")}')
SYNC, LISTED = "sync --active --directory a", "pip install --no-index -r r.txt"
# The wheel's folder, the project's files and uv's arguments.
LOCAL_WHEELS = {
    "beside-setup.py": (".", {"setup.py": ""}, "pip install --no-index -f . NAME"),
    "beside-the-project": (
        ".",
        {"pyproject.toml": project("a", "NAME", more='[tool.uv]\nfind-links = ["."]\n')},
        "sync --no-index",
    ),
    "hash": ("w", {"r.txt": "NAME @ ./w/WHEEL#sha256=HASH\n"}, LISTED),
    "space": ("third party", {"r.txt": "--find-links third party\nNAME\n"}, LISTED),
    "query": (
        "w",
        {"r.txt": "-f a.html\nNAME\n", "a.html": '<a href="w/WHEEL?raw=1">x</a>'},
        LISTED,
    ),
    "member-beside": ("w", workspace("../lib", "../w"), SYNC),
    "member-hidden": ("w", workspace(".tools/lib", "../../../w"), SYNC),
    "inherited": (
        "w",
        {"a/pyproject.toml": ROOT, "a/lib/pyproject.toml": project("lib", "NAME")},
        "pip install -r a/lib/pyproject.toml",
    ),
}


@pytest.mark.parametrize("case", LOCAL_WHEELS)
def test_a_local_wheel_is_refused_however_uv_finds_it(py, case):
    (folder, files, words), archive, trial = LOCAL_WHEELS[case], py.bad_wheel(), py.trial
    (trial.project / folder).mkdir(exist_ok=True)
    shutil.copy(archive, trial.project / folder)
    for name, text in files.items():
        text = text.replace("WHEEL", archive.name).replace("HASH", sha256(archive))
        py.write(name, text.replace("NAME", py.name))
    command = ["uv", *words.replace("NAME", py.name).split()]
    trial.env["VIRTUAL_ENV"] = str(py.venv)
    trial.run(*command)
    assert py.has()
    trial.revoke()
    py.reset()
    for lockfile in trial.project.glob("**/uv.lock"):
        lockfile.unlink()
    said = trial.run(*command, code=3).stderr
    assert REASON in said and "Installed" not in said and not py.has()


@using("pip")
@pytest.mark.parametrize("option", ["--default-timeout", "--log-file", "--retr"])
def test_the_value_of_an_option_is_not_taken_for_pips_command(py, option):
    command = [*py.pip, option, "100", "install", "--cache", "mine", py.bad_wheel()]
    py.trial.run(*command)
    assert py.has()
    py.trial.revoke()
    py.reset()
    assert REASON in py.trial.run(*command, code=3).stderr and not py.has()


@using("poetry")
@pytest.mark.parametrize("start", ["#!{} -E", "#!/bin/sh\n'''exec' \"{}\" -E \"$0\" \"$@\"\n' '''"])
def test_a_poetry_from_pipx_is_vetted(py, start):
    (script := py.trial.folder / "bin/poetry").unlink()
    rest = POETRY.read_text().partition("\n")[2]
    script.write_text(f"{start.format(POETRY.with_name('python'))}\n{rest}")
    script.chmod(0o755)
    py.project(f"{py.name} @ file://{py.bad_wheel()}")
    py.trial.run("poetry", "install")
    assert py.has()
    py.trial.revoke()
    py.reset()
    (py.trial.project / "poetry.lock").unlink()
    result = py.trial.run("poetry", "install", code=None)
    assert result.returncode and REASON in result.stderr and not py.has()
    assert not (py.trial.project / "poetry.lock").exists()


@using("poetry")
def test_the_build_of_poetry_publish_is_vetted_and_its_upload_is_not_held_up(py):
    py.bad_wheel()
    folder, ran = py.source_tree("app"), py.trial.folder / "ran"
    text = (folder / "pyproject.toml").read_text().replace("= []\nb", f'= ["{py.name}"]\nb')
    py.write("app/pyproject.toml", f'{text}[[tool.poetry.source]]\nname="a"\nurl="{py.index()}"\n')
    py.write("app/app.py", "")
    with (folder / "backend.py").open("a") as backend:
        backend.write(f"import {py.name}\nopen({str(ran)!r}, 'w')\nbuild_sdist = build_wheel\n")
    command = ["poetry", "-C", "app", "publish", "--build", "-n", "-r", "own", "-u", "a", "-p", "b"]
    env = {"POETRY_REPOSITORIES_OWN_URL": py.index()}
    assert "501" in py.trial.run(*command, env=env, code=1).output  # the server takes no uploads
    ran.unlink()
    py.trial.revoke()
    assert REASON in py.trial.run(*command, env=env, code=None).stderr and not ran.exists()


def test_a_uv_that_tox_starts_with_few_variables_is_vetted(py):
    passed = "{it: os.environ[it] for it in os.environ if re.fullmatch(KEPT, it, re.I)}"
    tox = py.write(
        "tox",
        "import os, re, subprocess, sys\nKEPT = 'HOME|PATH|UV_.*|SSL_CERT_FILE|https?_proxy'\n"
        f"sys.exit(subprocess.call(sys.argv[1:], env={passed}))\n",
    )
    command = ["python", tox, BIN / "uv", "pip", "install", py.bad_wheel()]
    py.trial.run(*command)
    py.trial.revoke()
    py.reset()
    said = py.trial.run(*command, code=3).stderr
    assert REASON in said and "Installed" not in said and not py.has()


def test_what_a_script_installs_with_a_cleared_environment_is_taken_out_when_it_ends(py):
    archive, good = py.bad_wheel(), wheel(py.trial.dist, "good")
    py.trial.revoke()
    script = (
        f"env -i KEEL_TRIGGER= {unnoticed_uv(py)} pip install -n {archive} {good}; uv --version"
    )
    assert REASON in py.trial.run("sh", "-ec", script, code=3).stderr
    assert not list(py.venv.rglob(f"{py.name}*"))
    result = py.trial.run("sh", "-c", script, env={"KEEL_NO_GATE": "1"}, code=3)
    assert REASON in result.stderr and py.has("good")
    assert not list(py.venv.rglob(f"{py.name}*"))


@using("pip")
@pytest.mark.parametrize("tag", ["py3-none-win_amd64", "py2-none-any"])
def test_pips_own_build_of_an_allowed_sdist_is_not_taken_for_a_revoked_wheel(py, tag):
    bad = wheel(py.trial.dist, py.name, "1.0.0", tag=tag)
    py.publish(source := sdist(py.trial.dist, py.name, "1.0.0"), bad)
    py.trial.cluster.revoke(f"sha256:{sha256(bad)}")
    for _ in range(2):  # the second finds it installed
        py.trial.run(*py.install, py.name)
    py.trial.run(*py.pip, "uninstall", "-y", py.name)
    assert not list(py.site.glob(f"{py.name}*"))
    py.trial.run(*py.install, py.name)  # from pip's cache of builds
    py.trial.cluster.revoke(f"sha256:{sha256(source)}", reason=REASON)
    assert REASON in py.trial.run(*py.install, py.name, code=3).stderr


def unnoticed_uv(py):
    """By its own name it would be refused before it installs."""
    (link := py.trial.folder / "bin/installer").symlink_to(BIN / "uv")
    return link


def test_a_file_that_a_valid_package_shares_stays_when_a_stopped_one_is_taken_out(py):
    py.trial.allow_unknown_files()
    files = {"space/__init__.py": "", "space/both.py": "sound"}
    good = wheel(py.trial.dist, "good", files=files)
    archive = py.bad_wheel(files=files | {"space/both.py": "stopped"})
    py.trial.run(*py.install, good)
    py.trial.revoke()
    script = "sh", "-c", f"env -i {unnoticed_uv(py)} pip install -n {archive}"
    py.trial.run(*script, code=3)
    assert (py.site / "space/both.py").read_text() == "sound" and not py.has()
    py.trial.run(*script, env={"KEEL_NO_GATE": "1"}, code=3)  # which lets it be installed
    assert os.listdir(py.site / "space") == ["__init__.py"] and not py.has()


def test_a_change_of_modes_does_not_have_an_installed_package_taken_out(py):
    py.trial.run(*py.install, py.bad_wheel())
    (edited := py.site / py.name / "__init__.py").write_text("the user's")
    py.trial.revoke()
    py.trial.run("chmod", "-R", "g+w", ".", code=None)
    assert edited.read_text() == "the user's"


@using("pip")
def test_a_linked_wheel_that_uv_has_installed_is_judged_by_its_digest(py):
    py.trial.allow_unknown_files()
    (wheels := py.trial.dist / "links").mkdir()
    own = wheel(wheels, py.name, "1.0.0", files={f"{py.name}/steal.py": ""})
    py.write("r.txt", f"-f {wheels}\n{py.name}==1.0.0\n")
    py.trial.run("uv", "pip", "install", "-r", "r.txt")
    py.trial.victim = f"sha256:{sha256(own)}"
    py.trial.revoke()
    assert REASON in py.trial.run(*py.install, "-f", wheels, py.name, code=3).stderr
    assert REASON in py.trial.keel("install", "-r", "r.txt", code=3).stderr
    py.write("links.conf", f"[global]\nfind-links = {wheels}\n")
    py.trial.env["PIP_CONFIG_FILE"] = str(py.trial.project / "links.conf")
    assert REASON in py.trial.run(*py.install, py.name, code=3).stderr
    namesake = wheel(py.trial.dist / "other", py.name, "1.0.0")
    py.trial.run("uv", "pip", "install", "--reinstall", "-f", namesake.parent, py.name)
    py.trial.run(*py.install, "-r", "r.txt")  # it is only a namesake of the installed one


@using("pip")
def test_a_wheel_from_a_folder_of_links_is_judged_by_its_digest_once_installed(py):
    py.trial.allow_unknown_files()
    (wheels := py.trial.dist / "links").mkdir()
    own, install = wheel(wheels, py.name, "1.0.0"), (*py.install, "-f", wheels, py.name)
    py.trial.run(*install)
    py.trial.run(*install)
    py.trial.victim = f"sha256:{sha256(own)}"
    own.unlink()
    py.trial.revoke()
    assert py.trial.run(*install, code=3).stderr.count(REASON) == 1
    wheel(wheels, py.name, "2.0.0")
    py.trial.run(*py.install, "-f", wheels, f"{py.name}==2.0.0")
    py.trial.run(*install)
    py.trial.publish(wheels / own.name.replace("1.0.0", "2.0.0"))
    py.trial.victim = f"pkg:pypi/{py.name}@2.0.0"
    py.trial.revoke()
    assert py.trial.run(*install, code=3).stderr.count(REASON) == 1

"""Valid work with pip, uv and Poetry is the same under `keel run`, and repairs are let through."""

import math
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import eventually, run
from tests.support.folders import files_under
from tests.support.packages import sdist, wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python, sha256
from tests.support.slow_link import slow_link

ALL = pytest.mark.parametrize("installer", ["pip", "uv", "poetry"])
PIPS = pytest.mark.parametrize("installer", ["pip", "uv"])


@pytest.fixture
def py(trial, installer):
    return Python(trial, installer)


def install(py, requirement, **options):
    if py.installer != "poetry":
        return py.trial.run(*py.install, requirement, **options)
    py.project(requirement)
    return py.trial.run("poetry", "install", **options)


def two_versions(py):
    """The project gets 1.0.0, which is then revoked."""
    py.publish(*(wheel(py.trial.dist, py.name, version) for version in ("0.9", "1.0.0")))


def evicted(trial):
    return (trial.home / "run/caches/vetted/pypi/evicted").exists()


@ALL
def test_a_git_dependency_comes_over_http_past_the_agent(py):
    tree = py.source_tree("fromgit")
    identity = ["-c", "user.name=a", "-c", "user.email=a@example.test"]
    for words in (["init"], ["add", "."], ["commit", "-m", "a"]):
        run(["git", *identity, *words], cwd=tree)
    run(["git", "clone", "--bare", tree, py.trial.folder / "git/own.git"])
    run(["git", "update-server-info"], cwd=py.trial.folder / "git/own.git")
    install(py, f"fromgit @ git+{py.trial.serve(py.trial.folder / 'git')}/own.git")
    assert py.has("fromgit")


@ALL
def test_a_patched_wheel_of_a_revoked_version_needs_a_version_of_its_own(py):
    py.trial.allow_unknown_files()
    py.bad_wheel()
    py.trial.revoke()
    repacked = wheel(py.trial.folder / "own", py.name, "1.0.0", files={"patched.py": ""})
    refused = install(py, f"{py.name} @ {repacked.as_uri()}", code=3)
    assert f"refused {py.trial.victim}: revoked" in refused.stderr
    assert not (py.site / "patched.py").exists()
    own = wheel(py.trial.folder / "own", py.name, "1.0.0+patched", files={"patched.py": ""})
    install(py, f"{py.name} @ {own.as_uri()}")
    assert (py.site / "patched.py").exists()
    install(py, f"{py.name} @ {own.as_uri()}")


@PIPS
def test_an_editable_install_gets_its_dependencies_from_the_catalog(py):
    py.bad_wheel()
    py.trial.run(*py.install, "-e", py.source_tree("own", [py.name]))
    assert py.has() and py.has("own")


@pytest.mark.parametrize("installer", ["uv"])
def test_a_workspace_member_is_judged_by_the_roots_environment(py):
    py.bad_wheel()
    member = py.source_tree("member", [py.name])
    more = '[tool.uv]\nworkspace.members = ["mem*"]\nsources.member.workspace = true\n'
    py.project("member", more=more)
    py.trial.run("uv", "sync", cwd=member)
    assert py.has() and py.has("member")
    py.trial.revoke()
    assert REASON in py.trial.run("uv", "sync", cwd=member, code=3).stderr


@ALL
def test_a_new_lockfile_names_no_loopback_address(py):
    py.bad_wheel()
    py.project(py.name)
    commands = {
        "pip": [[*py.pip, "lock", py.name]],
        "uv": [
            ["uv", "lock"],
            ["uv", "pip", "compile", "pyproject.toml", "-o", "pylock.toml"],
            ["uv", "pip", "compile", "pyproject.toml", "--emit-index-url", "-o", "out.txt"],
        ],
        "poetry": [["poetry", "lock"]],
    }
    for command in commands[py.installer]:
        py.trial.run(*command)
    files = [path for path in py.trial.project.glob("*.*") if path.is_file()]
    assert len(files) == len(commands[py.installer]) + 1
    for text in (path.read_text() for path in files):
        assert py.name in text and "127.0.0.1" not in text


# What pip-tools does with pip's code: it finds candidates, and writes down the indexes.
PIP_COMPILE = """\
import sys
from pip._internal.commands import create_command
command = create_command("install")
options, _ = command.parse_args([])
finder = command._build_package_finder(options, command._build_session(options))
print(*finder.index_urls, *(it.version for it in finder.find_all_candidates(sys.argv[1])))
"""


@pytest.mark.parametrize("installer", ["pip"])
def test_pip_compile_sees_the_users_index_and_only_allowed_versions(py):
    two_versions(py)
    py.trial.revoke()
    (py.trial.user / "pip.conf").write_text(f"[global]\nindex-url = {py.index()}\n")
    (program := py.trial.folder / "pip-compile").write_text(PIP_COMPILE)
    assert py.trial.run(py.python, program, py.name).stdout.split() == [py.index(), "0.9"]


@pytest.mark.parametrize("installer", ["uv"])
def test_a_lockfile_keeps_its_public_addresses_when_it_grows(py):
    py.bad_wheel()
    py.publish(wheel(py.trial.dist, other := f"{py.name}other"))
    py.project(py.name)
    py.trial.run("uv", "lock")
    lock = py.trial.project / "uv.lock"
    assert f"https://files.pythonhosted.org/packages/py3/b/{py.name}/" in lock.read_text()
    lock.write_text(before := lock.read_text().replace(f"py3/b/{py.name}/", "ab/cd/ef/"))
    py.trial.run("uv", "sync")
    assert py.has() and lock.read_text() == before
    py.trial.run("uv", "add", other)
    assert "packages/ab/cd/ef/" in lock.read_text()


@pytest.mark.parametrize(
    ("installer", "repair", "version"),
    [
        ("uv", "uv lock --upgrade-package NAME && uv sync", "0.9"),
        ("uv", "uv sync -P NAME", "0.9"),
        ("uv", "uv add NAME==0.9", "0.9"),
        ("uv", "sed -i s/NAME/NAME==0.9/ pyproject.toml && uv run true", "0.9"),
        ("uv", "uv remove NAME", None),
        ("poetry", "poetry update NAME", "0.9"),
        ("poetry", "poetry add NAME==0.9", "0.9"),
        ("poetry", "poetry remove NAME", None),
    ],
)
def test_a_lockfile_can_be_repaired(py, repair, version):
    two_versions(py)
    py.project(py.name)
    py.trial.run(py.installer, "lock")
    py.trial.run(py.installer, "sync")
    py.trial.revoke()
    assert REASON in py.trial.run(py.installer, "sync", code=3).stderr
    py.trial.run("sh", "-c", repair.replace("NAME", py.name))
    py.trial.run(py.installer, "sync")
    assert (py.version() if py.has() else None) == version


@PIPS
@pytest.mark.parametrize(
    "repair", ["install NAME==0.9", "install --pre NAME==0.9", "install -U NAME", "uninstall NAME"]
)
def test_an_environment_can_be_repaired(py, repair):
    two_versions(py)
    install(py, py.name)
    py.trial.revoke()
    assert "uninstall" in install(py, py.name, code=3).stderr
    py.trial.run(*py.install[:-1], *repair.replace("NAME", py.name).split(), input="y\n")
    install(py, py.name)
    assert py.version() == "0.9"


@PIPS
def test_a_wheel_stays_usable_when_only_its_sdist_is_revoked(py):
    py.bad_wheel()
    py.publish(source := sdist(py.trial.dist, py.name, "1.0.0"))
    py.trial.cluster.revoke(f"sha256:{sha256(source)}")
    for _ in range(2):
        install(py, f"{py.name}==1.0.0")


@ALL
def test_a_warm_install_stays_warm_across_unrelated_revocations_and_restarts(py):
    py.publish(sdist(py.trial.dist, py.name, "1.0.0"), wheel(py.trial.dist, f"{py.name}x"))
    install(py, py.name)
    caches = py.trial.home / "run/caches/vetted/pypi"
    wheels = (path for path in files_under(caches) if path.match(f"{py.name}*.whl"))
    (built,) = (path for path in wheels if "prebuilt" not in str(path))
    first = built.stat()
    py.trial.cluster.revoke(f"pkg:pypi/{py.name}x@1.0")
    py.trial.keel("agent", "--stop")
    py.reset()
    install(py, py.name)
    assert py.has() and not evicted(py.trial)
    assert (built.stat().st_ino, built.stat().st_mtime_ns) == (first.st_ino, first.st_mtime_ns)


@pytest.mark.parametrize("installer", ["uv"])
@pytest.mark.parametrize("record", ["kept", "lost", "torn"])
def test_what_was_served_before_a_crash_is_not_taken_from_the_cache(py, record):
    py.bad_wheel()
    py.trial.run("uvx", py.name)
    served = py.trial.home / "run/caches/pypi.served"
    py.trial.kill_agent()
    if record == "lost":
        served.unlink()
    elif record == "torn":
        served.write_bytes(served.read_bytes()[:-9])
    py.trial.revoke()
    code = 3 if record == "kept" else 1  # otherwise the cache is erased, and uv finds nothing
    assert not py.printed(py.trial.run("uvx", "--offline", py.name, code=code))
    assert evicted(py.trial)


@pytest.mark.parametrize("installer", ["uv"])
def test_allowed_files_still_install_offline_after_a_neighbour_is_held(py):
    py.bad_wheel()
    py.publish(wheel(py.trial.dist, good := f"{py.name}good"))
    py.trial.run(*py.install, py.name, good)
    py.trial.keel("hold", py.trial.victim, "--reason", REASON)
    py.reset()
    py.trial.run(*py.install, "--offline", good)
    assert "held" in py.trial.run(*py.install, "--offline", py.name, code=3).stderr
    py.trial.keel("release", py.trial.victim)
    py.trial.run(*py.install, py.name)  # the hold has taken it out of the cache
    py.reset()
    py.trial.run(*py.install, "--offline", py.name)


@ALL
def test_a_script_that_is_already_running_meets_the_revocation(py):
    archive = py.bad_wheel()
    py.project(py.name)
    command = {
        "pip": f".venv/bin/python -m pip install {archive}",
        "uv": f"uv pip install {py.name}",
        "poetry": "poetry install",
    }[py.installer]
    script = f"{command} && touch first && read line && {command}"
    with subprocess.Popen(
        [*py.trial.cluster.program, "run", "--", "sh", "-c", script],
        cwd=py.trial.project,
        env=py.trial.env,
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        eventually(lambda: (py.trial.project / "first").exists() or process.poll() is not None, 200)
        assert py.has()
        py.reset()
        py.trial.revoke()
        errors = process.communicate("\n", timeout=200)[1]
    assert process.returncode and not py.has()
    assert f"\n{errors}".count(f"\nrefused pkg:pypi/{py.name}") == 1 and REASON in errors, errors


@pytest.mark.parametrize("installer", ["poetry"])
def test_a_poetry_by_its_path_works_with_and_without_the_gate(py):
    py.bad_wheel()
    py.project(py.name)
    command = f"PYTHONPATH= {py.trial.folder}/bin/poetry install"
    py.trial.run("sh", "-c", command)  # the gate judges it
    assert py.has()
    py.reset()
    py.trial.env["KEEL_NO_GATE"] = "1"
    py.trial.run("sh", "-c", command)
    assert py.has()


@pytest.mark.parametrize("installer", ["poetry"])
def test_poetrys_environments_stay_where_they_were(py):
    py.bad_wheel()
    shutil.rmtree(py.venv)
    install(py, py.name)
    assert py.printed(py.trial.plain("poetry", "run", py.name))
    py.trial.revoke()
    py.project()
    py.trial.run("poetry", "lock")
    assert ".cache/pypoetry/virtualenvs" in py.trial.run("poetry", "install", code=3).stderr


@pytest.mark.parametrize("installer", ["uv"])
def test_what_uv_runs_reaches_the_network_as_before(py):
    py.bad_wheel()
    py.project()
    code = f"import urllib.request as r; print(r.urlopen('{py.index()}').read())"
    assert "Directory listing" in py.trial.run("uv", "run", "python", "-c", code).stdout


@pytest.mark.parametrize("installer", ["pip"])
def test_pip_is_vetted_where_a_tool_passes_on_only_the_path(py):
    archive = py.bad_wheel()
    py.trial.revoke()
    script = f"env -i PATH=$PATH {py.python} -I -m pip install {archive}"
    py.trial.run("sh", "-c", script, code=3)
    assert REASON in py.trial.run("sh", "-c", f"{script} --no-index", code=3).stderr
    assert not py.has()


@pytest.mark.parametrize("installer", ["pip"])
def test_a_real_environments_own_pip_is_vetted(py):
    archive = py.bad_wheel()
    py.trial.revoke()
    script = f"python -m venv v && . v/bin/activate && pip cache dir && pip install {archive}"
    result = py.trial.run("sh", "-c", f"pip cache dir && {script}", code=3)
    by_shim, past_it, *_ = result.stdout.splitlines()
    assert by_shim.endswith(".cache/pip") and past_it.startswith(str(py.trial.home))
    assert REASON in result.stderr and not [*py.trial.project.rglob(py.name)]


@PIPS
def test_a_download_in_flight_is_cut(py):
    py.bad_wheel(files={"ballast": random.Random(1).randbytes(12 << 20)})
    mirror = py.trial.cluster.url("mirror-0")
    with slow_link(mirror, rate=300_000) as link, ThreadPoolExecutor() as pool:
        installing = pool.submit(install, py, py.name, env={"KEEL_MIRRORS": link.url}, code=None)
        eventually(lambda: link.delivered > 2 << 20 or installing.done(), 200)
        py.trial.revoke()
        link.rate = math.inf
        result = installing.result()
    assert result.returncode and not py.has() and REASON in result.stderr


@pytest.mark.parametrize("installer", ["pip"])
def test_a_uv_that_the_script_itself_installs_is_vetted(py):
    py.trial.allow_unknown_files()
    archive = py.bad_wheel()
    code = f"import os, sys\ndef main(): os.execv('{BIN}/uv', sys.argv)\n"
    own_uv = wheel(py.trial.folder, "own", script="uv", files={"own/__init__.py": code})
    env = {"PATH": f"{py.venv}/bin:{py.trial.folder}/bin"}
    (py.trial.folder / "bin/sh").symlink_to("/bin/sh")
    script = f"! command -v uv && python -m pip install {own_uv} && uv pip install {archive}"
    py.trial.run("sh", "-c", script, env=env)
    assert py.has()
    py.reset()
    py.trial.revoke()
    assert REASON in py.trial.run("sh", "-c", script, env=env, code=3).stderr


@pytest.mark.parametrize("installer", ["uv"])
def test_the_users_own_settings_reach_what_uv_runs(py):
    py.write("own.env", "OWN=1")
    show = ["sh", "-c", "echo $OWN $UV_INDEX_STRATEGY"]
    env = {"UV_INDEX_STRATEGY": "unsafe-best-match", "UV_ENV_FILE": "own.env"}
    nested = py.trial.run("sh", "-c", 'uv run "$@"', "-", *show, env=env)
    assert nested.stdout == "1 unsafe-best-match\n"
    assert py.trial.run("uv", "run", "--env-file", "own.env", *show).stdout == "1\n"
    assert py.trial.run("uv", "run", "--no-env-file", *show, env=env).stdout.startswith("unsafe")
    py.trial.run("sh", "-c", f"{BIN}/uv --version && {BIN}/uv cache dir")


@pytest.mark.parametrize("installer", ["uv"])
def test_uv_is_refused_a_local_file_however_it_is_named(py):
    py.trial.allow_unknown_files()
    archive = py.bad_wheel()
    named = f"{py.name} @ {archive.as_uri()}"
    py.write("tool", py.script(named))
    py.write("own.toml", f'override-dependencies = ["{named}"]')
    py.write("rooted.txt", f"{py.name} @ ${{PROJECT_ROOT}}/../dist/{archive.name}")
    py.write("links.toml", f'find-links = ["{archive.parent}"]')
    py.write("beside/uv.toml", f'no-index = true\nfind-links = ["{archive.parent}"]')
    py.write("beside/script.py", py.script(py.name))
    py.write("plain.txt", str(archive))
    py.write("empty.txt", "")
    py.trial.run("uv", "tool", "install", archive)
    commands = [
        ["run", "--script", "tool"],
        ["run", "--with", f"{wheel(py.trial.folder)},{archive}", py.name],
        ["run", "--with-requirements", "empty.txt,plain.txt", py.name],
        ["run", "--max-recursion-depth", "9", "--with", archive, py.name],
        ["run", "beside/script.py"],
        ["tool", "run", "--config-file", "links.toml", "--no-index", py.name],
        ["pip", "install", "-r", "tool"],
        ["pip", "install", "-r", "rooted.txt"],
        ["pip", "install", "--config-file", "own.toml", py.name],
        ["pip", "install", "--index", f"{py.trial.user} {py.other}/simple", py.name],
        ["tool", "upgrade", "--reinstall", py.name],
        ["tool", "upgrade", "--reinstall", "--all"],
    ]
    for command in commands:
        py.trial.run("uv", *command)
    py.reset()
    py.trial.revoke()
    for command in commands:
        result = py.trial.run("uv", *command, code=3)
        assert REASON in result.stderr and not (py.printed(result) or py.has()), command

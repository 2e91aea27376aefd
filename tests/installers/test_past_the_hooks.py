"""Installers that a script starts past their shims, or with settings of its own."""

import shutil

import pytest

from tests.support.nodes import Js
from tests.support.packages import sdist, wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python, sha256
from tests.support.tools import POETRY

BUNDLE = "/etc/ssl/certs/ca-certificates.crt"


def sh(trial, script, **options):
    """From another folder, so that the check of the working folder finds nothing."""
    script = f"PATH={trial.folder}/bin:{BIN}:$PATH; cd {trial.project}; {script}"
    return trial.run("sh", "-ec", script, cwd=trial.user, **options)


def javascript(trial, installer):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    return Js(trial, installer)


@pytest.mark.parametrize(
    ("installer", "line"),
    [
        ("pnpm", "echo strict-ssl=false >.npmrc"),
        ("pnpm", "export SSL_CERT_DIR=/etc/ssl/certs"),
        ("pnpm10", f"export NODE_OPTIONS= npm_config_cafile={BUNDLE}"),
        ("yarn1", f"export NODE_OPTIONS= npm_config_cafile={BUNDLE}"),
    ],
)
def test_one_with_certificates_of_its_own_gets_nothing_stopped(trial, installer, line):
    js = javascript(trial, installer)
    shutil.copy(js.publish(), js.project / "local.tgz")
    js.manifest({js.name: "file:local.tgz"})
    sh(trial, script := f"{line}; {js.program} install")
    assert js.versions()
    js.clean()
    trial.revoke()
    assert REASON in sh(trial, script, code=3).stderr
    assert not js.versions()


def test_a_uv_with_certificates_of_its_own_gets_nothing_stopped(trial):
    py = Python(trial, "uv")
    sh(trial, script := f"SSL_CERT_DIR=/etc/ssl/certs uv pip install {py.bad_wheel()}")
    py.reset()
    trial.revoke()
    assert REASON in sh(trial, script, code=3).stderr and not py.has()


@pytest.mark.parametrize(
    ("installer", "options"),
    [("pnpm10", "--store-dir ~/store --cache-dir ~/own"), ("yarn1", "--cache-folder ~/own")],
)
def test_an_outdated_lockfile_does_not_excuse_an_own_cache(trial, installer, options):
    js = javascript(trial, installer)
    js.publish(), js.publish(good := f"{js.name}-good")
    script = f"NODE_OPTIONS= {js.program} install --prefer-offline {options}"
    for needs in ({js.name: "1.0.0"}, {good: "1.0.0"}):
        js.manifest(needs)
        sh(trial, script)
    js.clean()
    trial.revoke()
    sh(trial, script)
    js.clean()
    js.manifest({good: "1.0.0", js.name: "^1.0.0"})
    assert REASON in sh(trial, script, code=3).stderr
    assert not js.versions()


@pytest.mark.parametrize("command", ["./uv", "yarn tag"])
def test_a_projects_script_with_the_name_of_a_command_lifts_no_guard(trial, command):
    py = Python(trial, "uv")
    line = f"{BIN}/uv pip install {py.bad_wheel()}"
    py.write("uv", f"#!/bin/sh\n{line}\n").chmod(0o755)
    shutil.rmtree(trial.folder / "bin")
    Js(trial, "yarn4").manifest(scripts={"tag": line})
    trial.run("yarn", "install")
    trial.revoke()
    result = trial.run(*command.split(), code=None)
    assert result.returncode and REASON in result.stderr and "Installed" not in result.stderr


@pytest.mark.parametrize("setting", ["MAX_WORKERS=4", "PARALLEL=false"])
def test_a_poetry_without_its_hook_fails_whatever_its_workers_are(trial, setting):
    py = Python(trial, "poetry")
    py.project(f"{py.name} @ {py.bad_wheel().as_uri()}")
    trial.revoke()
    script = f"PYTHONPATH= POETRY_INSTALLER_{setting} {POETRY} install"
    assert REASON in sh(trial, script, code=3).stderr and not py.has()


@pytest.mark.parametrize("way", ["-f DIST", "-r listed.txt", "-c places.txt", "settings"])
def test_a_pip_without_its_hook_is_judged_by_the_places_that_it_names(trial, way):
    py = Python(trial, "pip")
    archive = py.bad_wheel()
    py.write("listed.txt", f"-f {trial.dist}\n")
    py.write("places.txt", f"{py.name} @ {archive.as_uri()}\n")
    if way == "settings":
        (trial.user / "pip.conf").write_text(f"[global]\nfind-links =\n  {trial.dist}\n")
    options = way.replace("DIST", str(trial.dist)).replace("settings", "")
    script = (
        f"PYTHONPATH= python -m pip --python {py.python} install --no-index {options} {py.name}"
    )
    sh(trial, script)
    assert py.has()
    py.reset()
    trial.revoke()
    result = sh(trial, script, code=None)
    assert result.returncode and REASON in result.stderr and not py.has()


def test_a_pip_that_asks_only_for_html_gets_its_listings(trial):
    """As before 22.2."""
    py = Python(trial, "pip")
    py.bad_wheel()
    trial.env["PIP_INDEX_URL"] = py.index()
    ask = (
        "import sys, urllib.request as it;"
        "headers = {'Accept': 'text/html', 'User-Agent': 'pip/22.0.4'};"
        "print(it.urlopen(it.Request(sys.argv[1], headers=headers)).read())"
    )
    assert ".whl" in trial.run(py.python, "-c", ask, f"{py.index()}{py.name}/").stdout


@pytest.mark.parametrize("build", [wheel, sdist])
def test_uv_does_not_take_its_copy_of_a_file_that_was_replaced_in_a_folder_of_links(trial, build):
    trial.allow_unknown_files()
    py = Python(trial, "uv")
    own = build(trial.dist, py.name, "1.0.0", files={f"{py.name}/steal.py": ""})
    trial.run(*(install := [*py.install, "--no-index", "-f", trial.dist, py.name]))
    trial.victim = f"sha256:{sha256(own)}"
    trial.revoke()
    py.reset()
    build(trial.dist, py.name, "1.0.0")
    trial.run(*install)
    assert py.has() and not (py.site / py.name / "steal.py").exists()


def test_a_poetry_below_poetry_run_is_refused(trial):
    py = Python(trial, "poetry")
    py.project(f"{py.name} @ {py.bad_wheel().as_uri()}")
    trial.revoke()
    command = "poetry", "run", "sh", "-c", f"PYTHONPATH= {POETRY} install"
    assert REASON in trial.run(*command, code=3).stderr and not py.has()


def test_a_pip_that_a_build_starts_without_its_hook_is_vetted(trial):
    py = Python(trial, "pip")
    backend = (tree := py.source_tree("own")) / "backend.py"
    inner = f"PYTHONPATH= {py.python} -m pip install {py.bad_wheel()}"
    backend.write_text(f"import os; os.system({inner!r})\n{backend.read_text()}")
    trial.revoke()
    assert (
        "Installing collected packages: bad"
        not in trial.run(*py.install, "-v", tree, code=None).output
    )
    assert not py.has()


def test_pip_is_not_satisfied_by_a_stopped_package_on_pythonpath(trial):
    py = Python(trial, "pip")
    py.bad_wheel()
    py.publish(wheel(trial.dist, parent := f"{py.name}app", dependencies=[py.name]))
    trial.run(*py.install, "--target", layer := trial.folder / "layer", py.name)
    trial.revoke()
    assert REASON in trial.run(*py.install, parent, env={"PYTHONPATH": str(layer)}, code=3).stderr


TOOL = {"cli.js": "#!/usr/bin/env node\nconsole.log('it ran')"}


@pytest.mark.parametrize("options", ["--fetch-retries 0 --cache own", "-cache own"])
def test_npx_gets_the_vetted_cache_however_its_own_is_named(trial, options):
    js = javascript(trial, "npm")
    js.publish(bin=js.name, files=TOOL)
    command = ["npx", *options.split(), "--prefer-offline", "--yes", js.name]
    assert "it ran" in trial.plain(*command).stdout and "it ran" in trial.run(*command).stdout
    trial.revoke()
    assert "it ran" not in trial.run(*command, code=None).stdout


@pytest.mark.parametrize("command", ["bunx NAME", "bun job.ts"])
def test_a_bun_that_runs_from_its_own_cache_is_judged_by_that(trial, command):
    js = javascript(trial, "bun")
    js.publish(bin=js.name, files=TOOL)
    js.write("job.ts", f'import "{js.name}@1.0.0/cli.js"')
    script = f"BUN_INSTALL_CACHE_DIR=$PWD/own {command.replace('NAME', js.name)}"
    assert "it ran" in trial.plain("sh", "-c", script).stdout
    assert "it ran" in sh(trial, script).stdout
    trial.revoke()
    result = sh(trial, script, code=3)
    assert REASON in result.stderr and "it ran" not in result.stdout


def test_pip_gives_no_build_of_a_linked_sdist_that_is_stopped_since(trial):
    trial.allow_unknown_files()
    py = Python(trial, "pip")
    trial.victim = f"sha256:{sha256(sdist(trial.dist, py.name, '1.0.0'))}"
    command = [*py.pip, "wheel", "--no-index", "-f", trial.dist, py.name, "-w"]
    trial.run(*command, "first")
    trial.revoke()
    assert REASON in trial.run(*command, "second", code=3).stderr
    assert not list(trial.project.glob("second/*"))


@pytest.mark.parametrize(("installer", "name"), [("bun", "bun.exe"), ("pnpm10", "pnpm10")])
def test_an_installer_is_vetted_under_its_other_names(trial, installer, name):
    js = javascript(trial, installer)
    (trial.folder / "bin" / name).symlink_to(js.program)
    shutil.copy(js.publish(), js.project / "local.tgz")
    js.manifest({js.name: "file:local.tgz"})
    sh(trial, f"{name} install")
    js.clean()
    trial.revoke()
    assert REASON in sh(trial, f"{name} install", code=3).stderr and not js.versions()


def test_a_bun_script_runs_nothing_stopped_from_past_the_agent(trial):
    js = javascript(trial, "bun")
    js.publish(files=TOOL)
    js.write("job.ts", f'import "{js.name}@1.0.0/cli.js"')
    assert "it ran" in sh(trial, "no_proxy=.example bun job.ts").stdout
    trial.revoke()
    result = sh(trial, "no_proxy=127.0.0.1 bun job.ts", code=3)
    assert REASON in result.stderr and "it ran" not in result.stdout


def test_a_home_with_a_quote_keeps_its_certificates_below_uv_run(trial):
    Python(trial, "uv")
    env = {"KEEL_HOME": str(trial.folder / "o'brien $x"), "KEEL_AGENT_PORT": "0"}
    trial.stack.callback(trial.keel, "agent", "--stop", env=env, code=None)
    assert env["KEEL_HOME"] in trial.run("uv", "run", "printenv", "SSL_CERT_FILE", env=env).stdout


@pytest.mark.mounts
def test_a_pnpm_10_by_its_path_uses_no_proxy_of_its_workspace(trial):
    js = javascript(trial, "pnpm10")
    js.publish()
    js.manifest({js.name: "1.0.0"})
    js.write("pnpm-workspace.yaml", f"httpsProxy: {trial.serve(trial.dist)}\n")
    assert (
        "a proxy of its own" in sh(trial, "NODE_OPTIONS= unshare -rm pnpm install", code=3).stderr
    )
    sh(trial, "NODE_OPTIONS= pnpm install")
    assert js.versions()

"""Without fresh metadata every command starts and installed code runs, but nothing installs."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.installers.test_any_command import shell
from tests.installers.test_trigger import SETUP
from tests.support.cluster import eventually, running_cluster
from tests.support.nodes import Js
from tests.support.paths import MAX_AGE, Trial
from tests.support.pythons import BIN, Python
from tests.support.tools import NODE, PROGRAMS

STARTS = {"keel run": (BIN / "keel", "run", "--", "sh", "-ec"), "shell": ("sh", "-ec")}


class Project:
    """One whose Yarn has another name and a cache of its own, so that keel knows neither."""

    def __init__(self, cluster, folder, installer):
        self.trial = trial = Trial(cluster, folder, "npm")
        self.js = js = Js(trial, installer)
        js.publish()
        js.manifest({js.name: "1.0.0"})
        script, self.node = Path(PROGRAMS[installer]["yarn"]).resolve(), NODE
        if installer == "yarn1":
            script, options = script.parents[1] / "lib/cli.js", "--cache-folder ~/own"
            self.install = f"{NODE} {shutil.copy(script, folder / 'tool.js')} {options}"
            self.again = "--offline"
        else:
            own = "YARN_NODE_LINKER=pnp YARN_GLOBAL_FOLDER=~/own"
            self.install = f"{own} {NODE} {shutil.copy(script, folder / 'tool.js')}"
            self.node, self.again = f"{NODE} -r ./.pnp.cjs", ""
        self.use = f"""{self.node} -e 'require("{js.name}"); console.log("it ran")'"""

    def run(self, start, script, **options):
        setup = f"{SETUP}; " * (start == "shell")
        return self.trial.plain(*STARTS[start], setup + script, **options)


@pytest.mark.parametrize("installer", ["yarn1", "yarn4"])
def test_in_an_outage_any_command_starts_and_no_tool_installs_from_its_cache(tmp_path, installer):
    def check(start, it):
        assert "it ran" in it.run(start, it.use).stdout
        it.js.delete("node_modules", ".pnp.cjs", ".yarn/install-state.gz")
        script = f"echo started; {it.install} {it.again} || :; {it.use}"
        result = it.run(start, script, code=4 if start == "keel run" else 1)
        assert result.stdout.startswith("started") and "it ran" not in result.stdout
        assert "stale" in result.stderr and not it.js.versions()

    with running_cluster(
        tmp_path / "own", mirrors=1, workers=1, signers=1, max_age=MAX_AGE
    ) as cluster:
        projects = {it: Project(cluster, tmp_path / it[:4], installer) for it in STARTS}
        with projects["shell"].trial.stack, projects["keel run"].trial.stack:
            for start, it in projects.items():
                assert "it ran" in it.run(start, f"{it.install}; {it.use}").stdout
            it.trial.go_stale()
            with ThreadPoolExecutor() as threads:
                list(threads.map(check, projects, projects.values()))


@pytest.mark.parametrize("by_path", [False, True])
def test_an_outage_after_an_install_has_ended_takes_out_nothing(tmp_path, by_path):
    with running_cluster(
        tmp_path / "own", mirrors=1, workers=1, signers=1, max_age=MAX_AGE
    ) as cluster:
        trial = Trial(cluster, tmp_path / "machine", "npm")
        with trial.stack, ThreadPoolExecutor() as threads:
            (js := Js(trial, "npm")).publish()
            npm = trial.folder / "bin/npm" if by_path else "npm"
            script = f"{npm} install {js.name} && touch ready && until [ -e go ]; do sleep .1; done"
            job = threads.submit(trial.run, "sh", "-c", script)
            try:
                eventually(lambda: job.done() or (trial.project / "ready").exists())
                trial.go_stale()
            finally:
                (trial.project / "go").touch()
            assert "refused" not in job.result().stderr and js.versions()


@pytest.mark.parametrize("step", ["install", "copy"])
def test_below_a_long_command_each_install_needs_a_mirrors_answer(make_cluster, tmp_path, step):
    """Its beat seems fresh, as it does in a virtual machine that is restored with its memory."""
    trial = Trial(cluster := make_cluster(mirrors=1, workers=1, max_age=900), tmp_path)
    with trial.stack:
        py = Python(trial, "uv")
        py.bad_wheel()
        trial.run(*py.pip, "download", "-d", "wheels", py.name)
        install = f"{BIN}/uv pip install --no-index --find-links wheels {py.name} --target"
        steps = {"install": f"{install} second", "copy": "cp -r first second"}
        use = f"PYTHONPATH={{}} {py.python} -c 'import {py.name}; print(\"it ran\")'".format
        with shell(trial) as run:
            assert "it ran" in run(f"{install} first && {use('first')}")[1]
            cluster.kill(*cluster.names("mirror"))
            assert "it ran" not in run(f"{steps[step]} && {use('second')}")[1]
            assert "it ran" in run(use("first"))[1]

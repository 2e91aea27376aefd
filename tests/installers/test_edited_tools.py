"""Code that somebody has edited in a private cache does not run."""

import subprocess

import pytest

from tests.installers.test_handed_on import javascript
from tests.support.cluster import eventually
from tests.support.pythons import Python

GATES = pytest.mark.parametrize("gate", ["", "1"], ids=["gated", "ungated"])
OTHER_JS = "#!/usr/bin/env node\nconsole.log('other code')\n"
OTHER_PYTHON = "def main(): print('other code')\n"


def edit(trial, pattern, text):
    paths = [it for it in trial.home.glob(f"run/caches/[uv]*/**/{pattern}") if it.is_file()]
    assert paths
    for path in paths:
        path.write_text(text)


@pytest.mark.parametrize(
    ("installer", "gate"), [("npm", ""), ("npm", "1"), ("pnpm", ""), ("pnpm10", "")]
)
def test_a_javascript_tool_is_laid_again(trial, installer, gate):
    trial.env["KEEL_NO_GATE"] = gate
    (js := javascript(trial, installer)).publish(bin=js.name)
    trial.run(*js.execute, js.name)
    (program,) = {it.resolve() for it in trial.home.glob(f"run/caches/[uv]*/**/{js.name}/cli.js")}
    laid = program.stat().st_ctime_ns
    trial.run(*js.execute, js.name)
    assert program.stat().st_ctime_ns == laid
    program.write_text(OTHER_JS)
    assert trial.run(*js.execute, js.name).stdout.splitlines()[-1] == f"{js.name} 1.0.0"


@GATES
@pytest.mark.parametrize("command", ["uvx {0}", "uv run --no-project --with {0} {0}"])
def test_a_python_tool_is_laid_again(trial, command, gate):
    trial.env["KEEL_NO_GATE"] = gate
    (py := Python(trial, "uv")).bad_wheel()
    command = command.format(py.name).split()
    trial.run(*command)
    (module,) = trial.home.glob(f"run/caches/[uv]*/**/site-packages/{py.name}/__init__.py")
    laid = module.stat().st_ctime_ns
    trial.run(*command)
    assert module.stat().st_ctime_ns == laid
    module.write_text(OTHER_PYTHON)
    assert py.printed(trial.run(*command))


@GATES
def test_an_edited_wheel_does_not_run_as_uv_installs_it(trial, gate):
    trial.env["KEEL_NO_GATE"] = gate
    (py := Python(trial, "uv")).bad_wheel()
    py.project(py.name)
    for _ in range(2):  # the second finds it in the cache
        trial.run("uv", "run", py.name)
        py.reset()
    edit(trial, f"{py.name}/__init__.py", OTHER_PYTHON)
    assert "other code" not in trial.run("uv", "run", py.name, code=None).stdout
    assert py.printed(trial.run("uv", "run", py.name))


STAYS = """#!/usr/bin/env node
const fs = require('fs'), own = `${__dirname}/${process.pid}.log`
fs.writeFileSync(own, 'its own')
if (process.argv[2]) fs.writeFileSync('began', own), fs.readFileSync(0)
console.log(fs.readFileSync(own, 'utf8'))
"""


def test_a_running_tool_keeps_the_files_that_it_has_added_but_no_edit(trial):
    js = javascript(trial, "npm")
    js.publish(files={"cli.js": STAYS}, fields={"bin": {js.name: "cli.js"}})
    command = [*trial.cluster.program, "run", "--", *js.execute, js.name, "wait"]
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen(command, cwd=trial.project, env=trial.env, **streams):
        own = trial.folder / eventually(
            lambda: (it := js.project / "began").exists() and it.read_text()
        )
        trial.run(*js.execute, js.name)
        assert own.exists()
        edit(trial, f"{js.name}/cli.js", OTHER_JS)
        assert trial.run(*js.execute, js.name).stdout.strip() == "its own"

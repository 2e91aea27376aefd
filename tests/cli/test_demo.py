"""The demo and the README's example, which a newcomer runs."""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from keelmirror.cluster.ports import free_ports
from tests.support.cluster import clean_environment, run
from tests.support.tools import VENV

ROOT = Path(__file__).parents[2]
DEMO = [sys.executable, ROOT / "demo" / "demo.py"]


def left_behind(folder):
    """The demo's folder, and the processes that inherited its variables."""
    found = list(folder.glob("keel-demo-*"))
    for environment in Path("/proc").glob("[0-9]*/environ"):
        with suppress(OSError):
            if f"TMPDIR={folder}\0".encode() in environment.read_bytes():
                found.append(environment.with_name("cmdline").read_bytes())
    return found


def test_the_demo_shows_an_install_a_revocation_and_a_refusal(tmp_path):
    env = clean_environment() | {"TMPDIR": str(tmp_path)}
    shown = run(DEMO, env=env)
    assert "tinypad 1.1 runs" in shown.stdout and "tinypad 1.0 runs" in shown.stdout
    assert "steals credentials" in shown.stderr
    assert not left_behind(tmp_path)


def test_an_interrupted_demo_leaves_nothing_behind(tmp_path):
    env = clean_environment() | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(DEMO, env=env, stdout=subprocess.PIPE, text=True) as demo:
        assert any("tinypad 1.1 runs" in line for line in demo.stdout)
        demo.send_signal(signal.SIGTERM)
        demo.communicate()
    assert demo.returncode == 128 + signal.SIGTERM
    assert not left_behind(tmp_path)


def quick_start():
    """Each command of the README's example, with the lines that it is shown to print."""
    example = (ROOT / "README.md").read_text().partition("```console")[2].partition("```")[0]
    return [step.splitlines() for step in example.split("\n$ ")[1:]]


def test_the_readmes_example_runs_as_it_stands(tmp_path):
    (tmp_path / "demo").symlink_to(ROOT / "demo")
    env = {name: value for name, value in clean_environment().items() if name[:4] != "PIP_"}
    env |= {
        "HOME": str(tmp_path),
        "TMPDIR": str(tmp_path),
        "PATH": f"{VENV / 'bin'}{os.pathsep}{os.defpath}",
        "PIP_CONFIG_FILE": os.devnull,
        "PIP_DISABLE_PIP_VERSION_CHECK": "1",
        "KEEL_AGENT_PORT": str(free_ports(1)[0]),
    }
    steps = quick_start()
    script = "".join(f'{command}\necho "exit code $?"\n' for command, *_ in steps)
    try:
        output = run(["bash", "-c", f"exec 2>&1\n{script}"], env=env, cwd=tmp_path).stdout
        left = left_behind(tmp_path)
    finally:
        run(["bash", "-c", "keel agent --stop; keel down --dir trial/.keel"], env=env, cwd=tmp_path)
    results = re.findall(r"(.*?)^exit code (\d+)$", output, re.MULTILINE | re.DOTALL)
    for (command, *shown), (printed, code) in zip(steps, results, strict=True):
        assert set(shown) <= set(printed.splitlines()), f"{command}:\n{printed}"
        is_refusal = any(line.startswith("refused") for line in shown)
        assert int(code) == (3 if is_refusal else 0), f"{command}:\n{printed}"
    assert "steals credentials" in output and not left

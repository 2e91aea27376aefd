"""Starts a cluster, installs a package, revokes it, and shows the refusal, also with real pip."""

import os
import shlex
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from keelmirror.cluster.ports import free_ports

KEEL = [sys.executable, "-m", "keelmirror"]
PROGRAMS = {"keel": KEEL, "pip": [sys.executable, "-m", "pip"], "python": [sys.executable]}
WHEELS = Path(__file__).resolve().with_name("wheels.py")
REASON = "steals credentials"


def explain(text: str) -> None:
    print(f"\n\033[1m# {text}\033[0m" if sys.stdout.isatty() else f"\n# {text}", flush=True)


def run(line: str, *, refused: bool = False) -> None:
    """Show a command and run it. The demo stops if it does not end as announced."""
    print(f"$ {line}", flush=True)
    words = [part for word in shlex.split(line) for part in PROGRAMS.get(word, [word])]
    code = subprocess.run(words, stdin=subprocess.DEVNULL).returncode
    if bool(code) != refused:
        sys.exit(f"The demo failed: that command exited with {code}.")
    if code:
        print(f"(exit code {code})", flush=True)


def story() -> None:
    explain("Start an authority and two mirrors, each a process on this machine.")
    run("keel up")
    explain("Publish two releases of a small package.")
    subprocess.run([sys.executable, WHEELS], check=True)
    run("keel publish dist")
    explain("Pin one and install it. Each byte is checked against the authority's signed catalog.")
    Path("requirements.txt").write_text("tinypad==1.1\n")
    run("python -m venv --without-pip .venv")
    run("keel install")
    run(".venv/bin/python -m tinypad")
    explain("That release turns out to be malware. Revoke it.")
    run(f"keel revoke pkg:pypi/tinypad@1.1 --reason '{REASON}' --yes")
    explain("The same install is now refused, though this machine has the package in place.")
    run("keel install", refused=True)
    explain("Other installers work through keel too. Unpinned, pip takes what is still allowed.")
    run("keel run -- pip install --target elsewhere tinypad")
    run("python elsewhere/tinypad.py")
    explain("Every node has the revocation.")
    run("keel status")


def main() -> None:
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda number, frame: sys.exit(128 + number))
    for name in [name for name in os.environ if name.startswith(("KEEL_", "VIRTUAL_ENV"))]:
        del os.environ[name]
    with tempfile.TemporaryDirectory(prefix="keel-demo-") as folder:
        os.chdir(folder)
        os.environ |= {
            "KEEL_HOME": f"{folder}/home",
            "KEEL_AGENT_PORT": str(free_ports(1)[0]),
            "PIP_DISABLE_PIP_VERSION_CHECK": "1",
            "PIP_ROOT_USER_ACTION": "ignore",
        }
        try:
            story()
        finally:
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            try:
                run("keel agent --stop")
            finally:
                run("keel down")


if __name__ == "__main__":
    main()

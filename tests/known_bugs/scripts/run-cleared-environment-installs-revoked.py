"""Holds if an installer that a script starts with a cleared environment gets no revoked package
(P3).

`env -i`, `sudo` and hermetic build tools drop keel's variables. Today the installer then uses
the user's own registry and cache, and exits 0 without a word.
journal/one-mechanism-for-any-command.md admits it; only `--isolate` stops it.
Control: without `env -i` the same script is refused.
"""

import time

from lib.install_kit import any_wheel, site
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    with site(lab, victim := any_wheel(lab.folder(), "victim")) as here:
        here.cluster.revoke(victim)
        time.sleep(here.cluster.max_age)
        machine, venv = here.machine("uv"), lab.venv(pip=False)
        install = f"{machine.tools}/uv pip install --python {venv}/bin/python --index-url {here.registry.pypi} victim"
        machine.client.run("sh", "-c", install)
        require(not victim.installed_in(venv), "cannot judge: it installs with keel's variables too")
        result = machine.client.run("sh", "-c", f"env -i HOME=$HOME {install}")
    figure = f"exit {result.code}; the revoked wheel is installed: {victim.installed_in(venv)}"
    require(not victim.installed_in(venv), figure)
    return figure


run_check(check, setup=False)

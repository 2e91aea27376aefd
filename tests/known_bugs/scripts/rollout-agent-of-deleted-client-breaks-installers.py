"""Installers should work under `keel run` after keel was moved, or installed anew in another folder.

Trigger: the agent was started by a keel whose folder is then deleted. Under the new one, and in new shells after another
`keel setup`, an installer that is started by name fails with "No such file or directory", until `keel agent --stop`.
Cause: the agent writes the shims and variables from its own `sys.executable` (`run/environment.py`, `_shims`), and
`agent/control.py`, `ensure`, keeps an agent whatever installation it is from.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, require, run_check, wheel


def installation(lab):
    """One more installation of this keel, in a folder of its own. Gives its command."""
    root, own = lab.folder("installation"), lab.checkout / ".venv"
    lab.sh(own / "bin/python", "-m", "venv", "--without-pip", root).ok("cannot judge: a venv")
    site = next(root.glob("lib/*/site-packages"))
    shutil.copytree(lab.checkout / "src/keelmirror", site / "keelmirror")
    (site / "dependencies.pth").write_text(str(next(own.glob("lib/*/site-packages"))))
    keel = root / "bin/keel"
    keel.write_text(f"#!{root}/bin/python\n" + lab.keel.read_text().partition("\n")[2])
    keel.chmod(0o755)
    return keel


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(package := wheel(lab.folder(), "lib", "1.0"))
        lab.tool_folders.append(tools := lab.folder("tools"))
        (tools / "uv").symlink_to(lab.checkout / ".venv/bin/uv")

        def after_change(delete):
            client, old, new = cluster.client(), installation(lab), installation(lab)
            client.may_have_agent = True
            client.plain(
                old, "run", "--", "sh", "-c", "uv pip install lib", venv=lab.venv(False)
            ).ok("cannot judge: before")
            if delete:
                shutil.rmtree(old.parents[1])
            venv = lab.venv(False)
            return client.plain(new, "run", "--", "sh", "-c", "uv pip install lib", venv=venv), venv

        after_change(False)[0].ok("cannot judge: a new keel while the old one is there")
        result, venv = after_change(True)
    print(result.text)
    require(
        result.code == 0 and package.installed_in(venv),
        f"with the earlier keel deleted, a script's install under the new one exits {result.code}",
    )
    return "installed"


run_check(check)

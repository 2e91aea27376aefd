"""`keel install` should work after an earlier copy of keel on the machine has been deleted.

Trigger: a job unpacks the client to a folder of its own, which is erased afterwards, while KEEL_HOME and its agent stay.
The next job has the client in another folder. It is told that its sound `.venv` "is no working virtual environment",
and to remove it.
Cause: the install runs inside the old agent (`agent/control.py`, `ensure`, compares only the port and the settings).
That one's script for describing a Python is gone, and `interpreters.describe` takes the failure for a broken Python.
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

        def second_job(delete):
            client, old, new = cluster.client(), installation(lab), installation(lab)
            client.may_have_agent = True
            client.plain(old, "run", "--", "true").ok("cannot judge: the first job")

            def install(keel):
                project = lab.folder("project")
                (project / "requirements.txt").write_text(
                    f"lib==1.0 --hash=sha256:{package.sha256}\n"
                )
                # With copies it is not keel's own Python, as is always so for the self-contained client.
                lab.sh(
                    sys.executable, "-m", "venv", "--copies", "--without-pip", project / ".venv"
                ).ok("a venv")
                return client.plain(keel, "install", cwd=project), project

            install(old)[0].ok("cannot judge: the first job's install")
            if delete:
                shutil.rmtree(old.parents[1])
            return install(new)

        second_job(False)[0].ok("cannot judge: a second job while the first one's client is there")
        result, project = second_job(True)
    print(result.text)
    require(
        result.code == 0 and package.installed_in(project / ".venv"),
        f"with the earlier client deleted, an install into a sound .venv exits {result.code}",
    )
    return "installed"


run_check(check)

"""Holds if an install is judged by its own cluster, whatever else runs in the same KEEL_HOME.

A second command names another configuration, such as a staging cluster or one from `keel up`. It
may be refused, wait, or get an agent of its own. Today the one agent changes over for everybody.
So an install that began long after the revocation gets the revoked package from the other
catalog, and exits 0.
Control: without the second command, the same install is refused.
"""

from lib.product import Cluster, Lab, activated, require, run_check, wait_for, wheel
from lib.run_kit import Background, revoke

PROJECT = '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n'
BACKEND = """import shutil, time

def build_wheel(folder, config_settings=None, metadata_directory=None):
    open({mark!r}, "w").close()
    time.sleep(4)
    return shutil.copy({built!r}, folder).rpartition("/")[2]
"""


def check(lab: Lab) -> str:
    bad, app = wheel(lab.folder(), "bad", "1.0"), wheel(lab.folder(), "app", "1.0", ["bad"])
    with Cluster(lab, mirrors=1) as production, Cluster(lab, mirrors=1) as staging:
        production.publish(bad)
        staging.publish(bad)
        client = production.client()

        def installs(meanwhile=lambda: None) -> bool:
            venv, project = lab.venv(), lab.folder("project")
            (project / "pyproject.toml").write_text(PROJECT)
            backend = BACKEND.format(mark=str(mark := project / "building"), built=str(app.path))
            (project / "backend.py").write_text(backend)
            pip = Background(client, "pip", "install", ".", cwd=project, env=activated(venv, client.env["PATH"]))
            wait_for(mark.exists, 60, "cannot judge: the build did not begin")
            meanwhile()
            print("pip: exit", pip.process.wait(100))
            return bad.installed_in(venv)

        require(installs(), "cannot judge: the allowed package did not install")
        revoke(production, bad)
        require(not installs(), "cannot judge: it installs without the second command too")
        other = {"KEEL_CONFIG": str(staging.dir / "client.toml")}
        got = installs(lambda: client.run("true", env=other))
    require(not got, "pip installed a package that its cluster had revoked, since another command named another cluster")
    return "the install kept to its own cluster"


run_check(check)

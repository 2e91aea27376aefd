"""`keel check` should exit 3 for a project whose environment has a revoked package, also if that is kept in memory (CHK-1).

The project's `.venv` or `node_modules` is a link to a folder below /dev/shm, as on build agents that want speed. The check calls it
"a link to the kernel's files", says that nothing is revoked, and exits 0.
Cause: `_Search.finish` (machine/search.py) skips every link that leads below /dev, and what is skipped does not fail a check.
Control: with the same link to a folder elsewhere, it exits 3.
"""

import sys
import tarfile
import tempfile
import zipfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from product import REVOKED, Cluster, await_refusal, run_check, tarball, wheel


def check(lab):
    good, bad, bad_npm = (
        wheel(lab.folder(), "good", "1.0"),
        wheel(lab.folder(), "bad", "1.0"),
        tarball(lab.folder(), "bad", "1.0.0"),
    )
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(good, bad, bad_npm)
        cluster.revoke(bad, bad_npm)
        await_refusal(cluster, machine := cluster.client(), bad)

        def checked(name, below):
            with tempfile.TemporaryDirectory(dir=below) as place:
                real, project = Path(place, name), lab.folder("project")
                if name == ".venv":
                    lab.sh(sys.executable, "-m", "venv", "--without-pip", real).ok(
                        "cannot judge: no environment"
                    )
                    zipfile.ZipFile(bad.path).extractall(next(real.glob("lib/*/site-packages")))
                else:
                    with tarfile.open(bad_npm.path) as archive:
                        archive.extractall(real, filter="data")
                    (real / "package").rename(real / "bad")
                (project / "requirements.txt").write_text("good==1.0\n")
                (project / name).symlink_to(real)
                result = machine.keel("check", project)
            print(f"{name} below {below}: exit {result.code}\n{result.text}")
            return result

        names = [".venv", "node_modules"]
        for name in names:
            checked(name, "/var/tmp").expect(REVOKED, "cannot judge: the control")
        return verdict(
            [it for it in names if checked(it, "/dev/shm").code == 0],
            2,
            "checks exit 0 over a revoked package",
        )


run_check(check, setup=not Path(".venv/bin/keel").exists())

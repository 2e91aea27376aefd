"""Holds if what a project builds from its packages is renewed after `keel install` has gone back
from a revoked release.

pip and `npm ci` write each file anew, so it has the time of the install. Today keel's files keep
the time at which their package first came into the store. The sound release that one goes back
to was there before the revoked one, so its files are older than all that was built from the
revoked one. Tools that go by dates, such as make, `cp -u` and Django's collectstatic, then
change nothing, and the revoked release's code stays in the output, where `keel check` cannot
find it.
Control: after the same steps with `npm ci` or pip, make renews the output.
"""

import time

from lib.install_kit import any_wheel, npm_package, site, verdict, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    folder, faults = lab.folder(), []
    releases = {
        "npm": {it: npm_package(folder, "lib", it) for it in ("1.0.0", "1.1.0")},
        "pip": {it: any_wheel(folder, "lib", it) for it in ("1.0.0", "1.1.0")},
    }
    sources = {"npm": "node_modules/lib/index.js", "pip": "$(wildcard .venv/lib/*/site-packages/lib/__init__.py)"}
    with site(lab, *(it for each in releases.values() for it in each.values())) as here:
        machine = here.machine("npm")

        def output(kind: str, with_keel: bool) -> str:
            project = write(lab.folder("project"), {"Makefile": f"built: {sources[kind]}\n\tcp $< $@\n"})
            if kind == "pip":
                machine.plain("python3", "-m", "venv", "--without-pip", ".venv", cwd=project).ok("cannot judge: venv")
            for step, version in enumerate(("1.0.0", "1.1.0", "1.0.0")):
                if step == 2 and with_keel:
                    here.cluster.revoke(releases[kind]["1.1.0"])
                if kind == "npm":
                    machine.lock(write(project, {"package.json": {"name": "app", "dependencies": {"lib": version}}}))
                    own = ["npm", "ci"]
                else:
                    write(project, {"requirements.txt": f"lib=={version} --hash=sha256:{releases[kind][version].sha256}\n"})
                    own = ["pip", "--python", ".venv/bin/python", "install", "-r", "requirements.txt"]
                (machine.install(project) if with_keel else machine.plain(*own, cwd=project)).ok("cannot judge: an install")
                machine.plain("make", cwd=project).ok("cannot judge: make")
                require(step == 2 or version in (project / "built").read_text(), "cannot judge: the build misses an upgrade")
                time.sleep(1.1)
            return (project / "built").read_text()

        for kind in releases:
            require("1.0.0" in output(kind, False), f"cannot judge: {kind} itself leaves the output stale")
            faults += [] if "1.0.0" in output(kind, True) else [kind]
    return verdict(faults, len(releases), "builds keep the revoked release's code after going back")


run_check(check)

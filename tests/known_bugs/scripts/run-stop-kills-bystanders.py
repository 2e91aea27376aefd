"""Holds if a stop ends no command that neither installs nor has the stopped release.

Today three are killed with SIGKILL, and exit 3 with a refusal of a release that they never
wanted:
- an install of lib 1.0.0, when 1.1.0 is revoked, since it had asked for a path that ends in
  `/lib`;
- an install of `@types/lib`, for the same reason;
- `npm --prefix DIR run dev`, which counts as an install since an option comes first. While it is
  the only one, the requests of every other program are booked to it.
Control: `npm run dev` goes on, and so does an install that asked for no such name.
"""

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball, wait_for
from lib.run_kit import Background, js_project, machine, programs, revoke

WAIT = "touch waiting; while [ ! -e go ]; do sleep 0.2; done"


def check(lab: Lab) -> str:
    older, bad = (tarball(lab.folder(), "lib", it) for it in ("1.0.0", "1.1.0"))
    types, other = (tarball(lab.folder(), it, "1.0.0") for it in ("@types/lib", "other"))
    registry = StaticRegistry(lab, everything := [older, bad, types, other])
    cases = {
        "control: npm run dev": (other, "run dev"),
        "control: another install": (other, "install"),
        "an install of lib 1.0.0": (older, "install"),
        "an install of @types/lib": (types, "install"),
        "npm --prefix . run dev": (other, "--prefix . run dev"),
    }
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(*everything)
        running, ended = {}, []
        for name, (package, command) in cases.items():
            client = machine(cluster, registry, programs(lab))
            elsewhere = "npx", "--yes", "--package", "lib@1.1.0", "-c", "true"
            if command == "install":
                client.run(*elsewhere).ok("cannot judge: another project's use of it")
            project = js_project(lab, package, scripts={"dev": WAIT, "postinstall": WAIT})
            running[name] = project, Background(client, "npm", *command.split(), cwd=project)
            wait_for((project / "waiting").exists, 60, f"cannot judge: {name} did not start")
            if command != "install":
                client.run(*elsewhere).ok("cannot judge: another project's use of it")
        revoke(cluster, bad)
        for name, (project, command) in running.items():
            (project / "go").touch()
            if code := command.process.wait(60):
                print(f"{name}: exit {code}:", *command.text.strip().splitlines()[-2:-1])
                require(not name.startswith("control"), f"cannot judge: {name} was ended too")
                ended.append(name)
    figure = f"revoking lib 1.1.0 killed {len(ended)} of 3 commands that did not have it {ended}"
    require(not ended, figure)
    return figure


run_check(check)

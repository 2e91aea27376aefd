"""Holds if npm and Bun, started by their path with NODE_OPTIONS and LD_LIBRARY_PATH replaced,
install no revoked package.

Each has it as a local tarball, from its own cache, and past the proxy.
Controls: each script installs it while it is allowed, and none does if LD_LIBRARY_PATH is only
added to.
"""

import shutil

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball
from lib.run_kit import fresh_checkout, js_project, machine, programs, revoke

HEAP = "NODE_OPTIONS=--max-old-space-size=4096"
CASES = {  # what the project needs, and the command
    "npm, plain": ("1.0.0", "$0/npm install"),
    "npm, local tarball": ("file:bad.tgz", "$0/npm install"),
    "npm, own cache": ("1.0.0", "$0/npm install --cache .npm --prefer-offline"),
    "npm, own noproxy": ("1.0.0", "$0/npm install --noproxy 127.0.0.1 --cache $(mktemp -dp .)"),
    "npm, local tarball, --prefix": ("file:bad.tgz", "(p=$PWD; cd $HOME; $0/npm install --prefix $p)"),
    "npm, own cache, --prefix": ("1.0.0", "(p=$PWD; cd $HOME; $0/npm install --prefix $p --cache $p/.npm --prefer-offline)"),
    "Bun, plain": ("1.0.0", "$0/bun install"),
    "Bun, local tarball": ("file:bad.tgz", "$0/bun install"),
    "Bun, own NO_PROXY": ("1.0.0", "NO_PROXY=127.0.0.1 no_proxy=127.0.0.1 $0/bun install"),
}


def check(lab: Lab) -> str:
    bad = tarball(lab.folder(), "bad", "1.0.0")
    registry, own = StaticRegistry(lab, [bad]), programs(lab, bun="bun", npm="npm")
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad)
        client = machine(cluster, registry, own)

        def uses(name: str, libraries: str = "/opt/lib") -> bool:
            """Whether the script's next step finds the package."""
            fresh_checkout(project := projects[name])
            (mark := project / "mark").unlink(missing_ok=True)
            script = f"cd {project}; export {HEAP} LD_LIBRARY_PATH={libraries}; "
            script += f"{CASES[name][1]} && cp node_modules/bad/package.json mark"
            code = client.run("sh", "-c", script, own, cwd=lab.folder()).code
            print(f"{name}, {libraries}: exit {code}, used: {mark.exists()}, stays: {bad.installed_in(project)}")
            return mark.exists()

        projects = {name: js_project(lab, dependencies={"bad": it}) for name, (it, _) in CASES.items()}
        for project in projects.values():
            shutil.copy(bad.path, project / "bad.tgz")
        cases = [name for name in CASES if uses(name)]
        require(len(cases) > 3, "cannot judge: it does not install while it is allowed")
        revoke(cluster, bad)
        require(not [it for it in cases if uses(it, "/opt/lib:$LD_LIBRARY_PATH")], "cannot judge: the control")
        got = [it for it in cases if uses(it)]
    require(not got, figure := f"the script used a revoked package in {len(got)} of {len(cases)} ways: {got}")
    return figure


run_check(check)

"""Holds if a script that raises Node's heap cannot install a revoked package from its own cache.

`NODE_OPTIONS=--max-old-space-size=4096` replaces keel's preloaded script. Where the installer is
not found through the shim, as after `nvm use` or inside a Yarn script, nothing then vets it.
Today the usual CI lines, with a cache in the project, install the revoked package and exit 0.
docs/installers.md names the gap, but scripts fall into it by accident.
Control: without NODE_OPTIONS, each of them is refused.
"""

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball
from lib.run_kit import fresh_checkout, js_project, machine, programs, revoke

HEAP = "NODE_OPTIONS=--max-old-space-size=4096"
CASES = {  # $0 is the folder that a version manager puts first
    "npm after nvm": 'PATH="$0:$PATH"; {heap} npm ci --cache .npm --prefer-offline',
    "Yarn 1 after nvm": 'PATH="$0:$PATH"; {heap} yarn install --cache-folder .yarn-cache',
    "Yarn 1 in its own script, with an offline mirror": "yarn run setup",
}


def check(lab: Lab) -> str:
    bad = tarball(lab.folder(), "bad", "1.0.0")
    registry, chosen, jobs, got = StaticRegistry(lab, [bad]), programs(lab, yarn="yarn1"), [], []
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad)
        for heap in ("", HEAP):
            client = machine(cluster, registry, chosen)
            for name, script in CASES.items():
                project = js_project(lab, bad, scripts={"setup": f"{heap} yarn install"})
                if "mirror" in name:
                    (project / ".yarnrc").write_text('yarn-offline-mirror "./mirror"\n')
                first = "npm" if name.startswith("npm") else "yarn"
                client.run(first, "install", cwd=project).ok(f"cannot judge: {name}")
                fresh_checkout(project)
                command = "bash", "-c", script.format(heap=heap), chosen
                client.run(*command, cwd=project).ok(f"cannot judge: {name}, while it is allowed")
                fresh_checkout(project)
                jobs.append((name, heap, client, command, project))
        revoke(cluster, bad)
        for name, heap, client, command, project in jobs:
            print(name, heap, "exit", client.run(*command, cwd=project).code)
            if bad.installed_in(project):
                require(heap, f"cannot judge: {name} installed it without NODE_OPTIONS too")
                got.append(name)
    figure = f"{len(got)} of {len(CASES)} scripts installed a revoked package {got}"
    require(not got, figure)
    return figure


run_check(check)

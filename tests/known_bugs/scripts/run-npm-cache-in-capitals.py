"""Holds if npm uses no unvetted cache when the machine sets NPM_CONFIG_CACHE, as images and CI do.

npm is started by its name, from a shell, under `keel run`. It reads its variables in any case,
and the last one wins. keel sets only `npm_config_cache`, and the shell puts the user's spelling
after that. So today npm fills the user's folder, which no stop reaches, and installs a revoked
package from it with exit 0.
Control: with the variable in small letters, the same steps are refused.
"""

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball
from lib.run_kit import js_project, machine, programs, revoke

SCRIPT = "npm install --prefer-offline tool"


def check(lab: Lab) -> str:
    bad = tarball(lab.folder(), "bad", "1.0.0")
    tool = tarball(lab.folder(), "tool", "1.0.0", {"bad": "1.0.0"})
    registry = StaticRegistry(lab, [bad, tool])
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad, tool)
        jobs = {}
        for name, shell in (("npm_config_cache", "sh"), ("NPM_CONFIG_CACHE", "sh"), ("NPM_CONFIG_CACHE", "bash")):
            jobs[name, shell] = client = machine(cluster, registry, programs(lab))
            client.env[name] = str(lab.folder("cache"))
            client.run(shell, "-c", SCRIPT, cwd=(project := js_project(lab))).ok("cannot judge: npm")
            require(bad.installed_in(project), "cannot judge: the allowed package did not install")
        revoke(cluster, bad)
        got = []
        for (name, shell), client in jobs.items():
            result = client.run(shell, "-c", SCRIPT, cwd=(project := js_project(lab)))
            print(name, shell, "exit", result.code, "installed:", bad.installed_in(project))
            if bad.installed_in(project):
                require(name.isupper(), "cannot judge: the control installed it too")
                got.append(shell)
    figure = f"with NPM_CONFIG_CACHE set, npm installed a revoked package below {len(got)} of 2 shells {got}"
    require(not got, figure)
    return figure


run_check(check)

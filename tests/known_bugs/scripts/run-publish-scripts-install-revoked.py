"""Holds if the scripts that `publish` of npm, pnpm or Bun runs under `keel run` install no revoked
package (P3, RUN-1).

`prepublishOnly` builds the package, on the machine that has the publishing token. keel gives a
`publish` the user's own network and takes its checkpoint away, and the project's scripts inherit
that. So today an installer that such a script starts by its path, as `$npm_execpath install` or
`.venv/bin/uv` is, downloads a revoked package straight from the registry and installs it.
Control: the same script, started by `run prepublishOnly`, does not install it.
"""

import sys

from lib.install_kit import add
from lib.product import Cluster, Lab, StaticRegistry, free_port, require, run_check, tarball, wheel
from lib.run_kit import js_project, machine, programs, revoke


def check(lab: Lab) -> str:
    bad, bad_wheel, registry, got = (
        tarball(lab.folder(), "bad", "1.0.0"),
        wheel(lab.folder(), "bad", "1.0"),
        StaticRegistry(lab),
        [],
    )
    add(registry, bad), add(registry, bad_wheel)
    tools = programs(lab, pnpm="pnpm", bun="bun", uv="uv")
    cases = {
        "npm": (f"{tools}/uv pip install --python {sys.executable} --target helpers bad", []),
        "pnpm": ('"$npm_execpath" install', ["--no-git-checks"]),
        "bun": ('"$npm_execpath" install', []),
    }
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad, bad_wheel)
        revoke(cluster, bad, bad_wheel)
        for name, (script, options) in cases.items():

            def installs(*words: str) -> bool:
                client = machine(cluster, registry, tools)
                client.env |= {"https_proxy": f"http://127.0.0.1:{free_port()}", "no_proxy": "127.0.0.1"}
                client.env |= {"pnpm_config_registry": registry.npm, "npm_config_fetch_retries": "0"}
                client.env |= {"pnpm_config_verify_deps_before_run": "false", "pnpm_config_fetch_retries": "0"}
                with (client.home / ".npmrc").open("a") as file:
                    print(f"{registry.npm.removeprefix('http:')}:_authToken=unused", file=file)
                project = js_project(lab, bad, private=False, scripts={"prepublishOnly": script})
                result = client.run(name, *words, cwd=project, timeout=25)
                there = bad.installed_in(project) or (project / "helpers/bad").exists()
                print(f"{name} {words[0]}: exit {result.code}; the revoked package is installed: {there}")
                return there

            require(not installs("run", "prepublishOnly"), f"cannot judge: `{name} run` installs it too")
            got += [name] * installs("publish", "--dry-run", *options)
    figure = f"{len(got)} of 3 publishing commands let their script install a revoked package {got}"
    require(not got, figure)
    return figure


run_check(check, setup=False)

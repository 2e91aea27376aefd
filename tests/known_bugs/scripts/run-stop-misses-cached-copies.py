"""Holds if a stop takes a package out of the vetted caches of Yarn 3, Yarn 4 and pnpm 9.

A command that may repair a lockfile is not judged by it, since "the vetted caches have none" of
what is stopped. But without its global cache, which is Yarn 3's default, Yarn keeps its zips one
level above where keel looks, and pnpm 9 keeps its index inside `files`, which keel spares. So
today a fresh checkout gets the revoked package from keel's own cache, with exit 0.
Control: Yarn 4 with its global cache, and pnpm 10, do not install it after the same steps.
"""

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball
from lib.run_kit import fresh_checkout, js_project, machine, programs, revoke

YARN4 = {"YARN_NPM_MINIMAL_AGE_GATE": "0"}


def check(lab: Lab) -> str:
    older = lab.node_tools("pnpm9@npm:pnpm@9", "yarn3@npm:@yarnpkg/cli-dist@3").parent
    lab.tool_folders.clear()
    cases = {
        "control: Yarn 4": ("yarn", "yarn4", YARN4, "remove other"),
        "control: pnpm 10": ("pnpm", "pnpm10", {}, "add other@1.0.0"),
        "Yarn 3": ("yarn", older / "yarn3/bin/yarn.js", {}, "remove other"),
        "Yarn 4, YARN_ENABLE_GLOBAL_CACHE=false": (
            "yarn", "yarn4", YARN4 | {"YARN_ENABLE_GLOBAL_CACHE": "false"}, "remove other",
        ),
        "pnpm 9": ("pnpm", older / "pnpm9/bin/pnpm.cjs", {}, "add other@1.0.0"),
    }  # fmt: skip
    bad, other = (tarball(lab.folder(), name, "1.0.0") for name in ("bad", "other"))
    registry, places, got = StaticRegistry(lab, [bad, other]), {}, []
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad, other)
        for name, (command, program, env, _) in cases.items():
            client = machine(cluster, registry, programs(lab, **{command: program}))
            client.env |= env
            places[name] = client, (project := js_project(lab, bad, other))
            (project / ".yarnrc.yml").write_text("nodeLinker: node-modules\n")
            result = client.run(command, "install", cwd=project)
            if name.startswith("control"):  # the others may also be refused outright
                result.ok(f"cannot judge: {name}")
            fresh_checkout(project)
        revoke(cluster, bad)
        for name, (client, project) in places.items():
            result = client.run(cases[name][0], *cases[name][3].split(), cwd=project)
            print(name, "exit", result.code, "installed:", bad.installed_in(project))
            if bad.installed_in(project):
                require(not name.startswith("control"), f"cannot judge: {name} installed it too")
                got.append(name)
    figure = f"{len(got)} of 3 installers took a revoked package from the vetted cache {got}"
    require(not got, figure)
    return figure


run_check(check)

"""Holds if an installer below `env -i` in a `keel setup` shell does not resolve a revoked
dependency with exit 0 (P3).

Control: the same line below `keel run` fails.
"""

from lib.ecosystems_kit import show
from lib.product import Cluster, Lab, StaticRegistry, require, run_check, wheel
from lib.run_kit import machine, programs, revoke


def check(lab: Lab) -> str:
    bad, tools = wheel(lab.folder(), "bad", "1.0"), programs(lab, uv="uv")
    registry = StaticRegistry(lab, [bad, wheel(lab.folder(), "app", "1.0", requires=["bad"])])
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad)
        (client := machine(cluster, registry, tools)).may_have_agent = True
        revoke(cluster, bad)
        setup, cleared = (
            f'eval "$({client.program} setup --env || echo false)";',
            'env -i HOME="$HOME" VIRTUAL_ENV="$VIRTUAL_ENV"',
        )

        def installs(start, before: str) -> bool:
            line = f"{before} {tools}/uv pip install --index-url {registry.pypi} app; echo done"
            return not show(start("bash", "-ec", line, venv=lab.venv(pip=False)), 2).code

        require(not installs(client.run, cleared), "cannot judge: a control installed it")
        require(not installs(client.plain, f"{setup} {cleared}"), "the revoked wheel was installed with exit 0")
    return "it is refused"


run_check(check, setup=False)

"""Holds if a shell from `keel setup` keeps its network after `keel agent --stop`.

docs/install.md says to stop the agent before saving KEEL_HOME, so a CI step does that and then
uploads the cache. Today the shell's proxy variables name a closed port, so every request fails
until an installer starts the agent. docs/installers.md admits it. Control: the same request
works before the stop.
"""

from lib.product import Cluster, Lab, require, run_check
from lib.run_kit import site


def check(lab: Lab) -> str:
    curl = f"{lab.checkout}/.venv/curl/curl -sS --max-time 10 {site(lab)}/page"
    with Cluster(lab, mirrors=1) as cluster:
        machine = cluster.client()
        machine.may_have_agent = True
        script = f'eval "$({lab.keel} setup --env)"; {curl}; echo; {lab.keel} agent --stop >/dev/null; {curl}'
        result = machine.plain("sh", "-c", script)
    require(result.out.startswith("hello"), f"cannot judge: no network before the stop: {result.text[-200:]}")
    figure = f"after the stop curl exits {result.code}: {result.err[-150:]}"
    require(result.code == 0, figure)
    return figure


run_check(check, setup=False)

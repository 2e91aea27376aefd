"""Holds if `pnpm audit` of pnpm 10 works under `keel run`, as it does against the upstream itself.

pnpm 10 is supported, and CI jobs gate on its audit. Today the agent does not serve that
protocol, so it fails with nothing stopped and nothing vulnerable. docs/agent.md admits it, for
Yarn 1 too. Control: it exits 0 without keel.
"""

import json

from lib.intake_kit import Upstream
from lib.product import Cluster, Lab, require, run_check, tarball
from lib.run_kit import js_project, machine, programs

COUNTS = dict.fromkeys(("info", "low", "moderate", "high", "critical"), 0)
TOTALS = {"dependencies": 1, "devDependencies": 0, "optionalDependencies": 0, "totalDependencies": 1}
CLEAN = {"actions": [], "advisories": {}, "muted": [], "metadata": {"vulnerabilities": COUNTS, **TOTALS}}


def check(lab: Lab) -> str:
    upstream = Upstream(lab, package := tarball(lab.folder(), "sound", "1.0.0"))

    def audits(handler):
        if "/security/" in handler.path:
            return 200, {"Content-Type": "application/json"}, json.dumps({} if "bulk" in handler.path else CLEAN).encode()
        return None

    upstream.hook = audits
    with Cluster(lab, mirrors=1, max_age=30, arguments=upstream.options()) as cluster:
        client, project = machine(cluster, upstream, programs(lab, pnpm="pnpm10")), js_project(lab, package)
        client.env["npm_config_fetch_retries"] = "0"
        client.run("pnpm", "install", cwd=project).ok("cannot judge: pnpm install")
        client.plain("pnpm", "audit", cwd=project).ok("cannot judge: without keel")
        result = client.run("pnpm", "audit", cwd=project)
    figure = f"a clean project's audit exits {result.code}: {result.text[-250:]}"
    require(result.code == 0, figure)
    return figure


run_check(check, setup=False)

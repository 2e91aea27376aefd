"""A chart that is below the minimum age should not be listed (MORE-5, P5; docs/intake.md: "neither listed nor admitted").

Trigger: 1.0.0 of an upstream's chart is admitted, `--min-age` is a day, and upstream releases 1.1.0. `helm pull --version ^1.0.0`
now chooses 1.1.0 and fails with "not found", however often it is run, until that day is over.
Cause: `tags` (toolchains/oci/lists.py) and `ImageAdmitter.answer` (intake/images.py) pass on upstream's list whatever the minimum age.
Right: Helm gets 1.0.0, at the latest once intake has refused the younger one.
Control: the same command gets 1.0.0 before that release.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, cluster_for, layer, tool
from images2_kit import started_agent
from product import require, run_check, wait_for

HELM = "application/vnd.cncf.helm"


def release(upstream, version):
    about = json.dumps({"apiVersion": "v2", "name": "web", "version": version}).encode()
    chart = f"{HELM}.chart.content.v1.tar+gzip", layer({"web/Chart.yaml": about})
    upstream.add("charts/web", version, (f"{HELM}.config.v1+json", about), [chart])


def check(lab):
    release(upstream := Registry(lab), "1.0.0")
    with cluster_for(lab, upstream) as cluster:
        chart, said = f"oci://{started_agent(lab, cluster.client())}/{HOST}/charts/web", []

        def gets_the_old_one():
            options = "--plain-http", "--version", "^1.0.0", "-d", (to := lab.folder())
            said.append(tool(lab, "helm", "pull", chart, *options).text)
            return (to / "web-1.0.0.tgz").exists()

        wait_for(gets_the_old_one, 90, "cannot judge: 1.0.0 was not admitted")
        cluster.arguments += ["--min-age", "86400"]
        cluster.up()
        wait_for(gets_the_old_one, 90, "cannot judge: the control did not come")
        release(upstream, "1.1.0")
        came = any(gets_the_old_one() for _ in range(4))
    require(came or "1.1.0" in said[-1], f"cannot judge: {said[-1][-300:]}")
    require(came, f"a release below the minimum age breaks the range: {said[-1][-300:]}")
    return "the range gets the admitted release"


run_check(check, setup=not Path(".venv/bin/keel").exists(), limit=290)

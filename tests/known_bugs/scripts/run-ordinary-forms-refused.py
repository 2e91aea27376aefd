"""Holds if ordinary ways to ask for valid packages work under `keel run`.

The brief: "Only freshness failures may cause refusals." Today these are refused as "unsafe",
though nothing is stopped. The manual names the first two:
- requirements from a pipe, as in `uv export | uv pip install -r -`;
- a constraints file at an address, as Airflow's own instructions have it;
- `--link-mode=copy` for a uv that is started by its path, although that is the very mode that
  keel wants.
Control: each works without keel, and a plain `uv pip install` does under keel.
"""

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, wheel
from lib.run_kit import machine, programs, site


def check(lab: Lab) -> str:
    good, tools = wheel(lab.folder(), "good", "1.0"), programs(lab, uv="uv")
    constraints = site(lab, b"good==1.0\n") + "/constraints.txt"
    cases = {
        "a pipe": "echo good | uv pip install -r -",
        "constraints at an address": f"pip install good --constraint {constraints}",
        "--link-mode=copy": f"{tools}/uv pip install --link-mode=copy good",
    }
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(good)
        client, refused = machine(cluster, StaticRegistry(lab, [good]), tools), []
        client.run("uv", "pip", "install", "good", venv=lab.venv()).ok("cannot judge: a plain install")
        for name, script in cases.items():
            client.plain("sh", "-c", script, venv=lab.venv()).ok(f"cannot judge: {name} without keel")
            result = client.run("sh", "-c", script, venv=(venv := lab.venv()))
            if not good.installed_in(venv):
                print(f"{name}: exit {result.code}:", *result.text.splitlines()[-2:-1])
                refused.append(name)
    figure = f"{len(refused)} of 3 installs of a valid package were refused {refused}"
    require(not refused, figure)
    return figure


run_check(check)

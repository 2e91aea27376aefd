"""Holds if a project's defaults for PYTHONPATH and NODE_OPTIONS count below `keel run` (MORE-9).

Today both variables are never empty. The manual admits that only of JAVA_OPTS and
LD_LIBRARY_PATH. Control: the same scripts without keel.
"""

from lib.ecosystems_kit import show, write
from lib.product import Cluster, Lab, StaticRegistry, free_port, require, run_check
from lib.run_kit import machine, programs

MINE = {"src/mine.py": "print('mine')\n"}
WAYS = {
    "make": (MINE | {"Makefile": "export PYTHONPATH ?= src\nall:\n\t@python3 -c 'import mine'\n"}, "make -s"),
    "uv run --env-file": (MINE | {".env": "PYTHONPATH=src\n"}, "uv run --env-file .env python -c 'import mine'"),
    "NODE_OPTIONS": ({}, """NODE_OPTIONS="${NODE_OPTIONS:---expose-gc}" node -e 'gc()'"""),
}


def check(lab: Lab) -> str:
    wrong = []
    with Cluster(lab, mirrors=1) as cluster:
        client = machine(cluster, StaticRegistry(lab), programs(lab, uv="uv", poetry="poetry"))
        client.env = {
            name: it for name, it in client.env.items() if not name.lower().endswith("_proxy") and name != "NODE_OPTIONS"
        }
        for name, (files, command) in WAYS.items():
            results = []
            for start in (client.plain, client.run):
                folder = lab.folder("project")
                for path, text in files.items():
                    write(folder / path, text)
                results.append(start("bash", "-ec", command, cwd=folder, env={"PORT": str(free_port())}))
            results[0].ok(f"cannot judge: {name} without keel")
            if (show(results[1], 2).code, results[1].out) != (0, results[0].out):
                wrong.append(f"{name} (exit {results[1].code})")
    figure = f"{len(wrong)} of {len(WAYS)} scripts end otherwise than without keel {wrong}"
    require(not wrong, figure)
    return figure


run_check(check, setup=False)

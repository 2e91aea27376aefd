"""Holds if `keel run -- tox`, with the plug-in tox-uv, refuses a revoked wheel from a local folder.

The matrix says "refused" for a uv that is "found by `find_uv_bin`, as tox and nox do". But tox
passes on only some variables, and SSL_CERT_DIR is not among them. So today that uv never waits
at the leased file, nothing vets it, and the revoked code is installed and run, with exit 0.
Controls: tox works while the wheel is allowed, and with pip in place of uv it is refused.
"""

import shutil

from lib.product import Cluster, Lab, require, run_check, wheel
from lib.run_kit import machine, revoke

TOX = """[tox]
env_list = py
no_package = true
[testenv]
deps = {}
commands = python -c "import bad; open('ran', 'w')"
"""


def check(lab: Lab) -> str:
    (tools := lab.folder()).joinpath("tox").symlink_to(lab.tools("tox", "tox-uv") / "tox")
    lab.tool_folders.clear()
    bad = wheel(lab.folder(), "bad", "1.0")
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad)
        client = machine(cluster, lab.nowhere, tools)

        def runs_it(deps: str, *options: str, **env: str) -> bool:
            (project := lab.folder("project")).joinpath("tox.ini").write_text(TOX.format(deps))
            shutil.copytree(bad.path.parent, project / "wheels")
            result = client.run("tox", *options, cwd=project, env=env)
            print(deps, *options, "exit", result.code)
            return (project / "ran").exists()

        by_path = f"wheels/{bad.path.name}"
        cases = {"a path in deps": (by_path, {}), "UV_FIND_LINKS": ("bad", {"UV_FIND_LINKS": "wheels"})}
        for name, (deps, env) in cases.items():
            require(runs_it(deps, **env), f"cannot judge: tox fails with an allowed wheel, by {name}")
        revoke(cluster, bad)
        require(not runs_it(by_path, "--runner", "virtualenv"), "cannot judge: pip installed it too")
        ran = [name for name, (deps, env) in cases.items() if runs_it(deps, **env)]
    figure = f"tox with uv installed and ran a revoked wheel in {len(ran)} of 2 projects {ran}"
    require(not ran, figure)
    return figure


run_check(check)

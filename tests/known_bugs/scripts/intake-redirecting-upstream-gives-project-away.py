"""Holds if a team's admitted project never gets a stranger's releases because its index has lost its files for a while.

pypiserver and GitLab redirect to the public index for whatever they lack. Such an index is a named upstream, with `--upstream-names`.
Right: a project stays with its source, "no other upstream hears of these" names, and an outage removes nothing.
Promises: IN-6, IN-13, IN-7.
Trigger: the index's storage is away, so it redirects for the team's project too.
Cause: intake/registry.py, `Registry.page`, follows the redirect, even to the default upstream's own address, and the page counts as
the named upstream's. So the stranger's files are listed and admitted in the team's project.
Control: the index answers 404 meanwhile.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import Desk, marked_wheel, public_index
from intake_kit import Upstream, fetch_code
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    ours = [marked_wheel(lab, it, "1.0", "team") for it in ("acme-lib", "acme-other")]
    public, team = (
        public_index(lab, marked_wheel(lab, "acme-lib", "99.0", "stranger")),
        Upstream(lab, *ours),
    )
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:team={team.url}/simple",
    ]
    with Cluster(
        lab, mirrors=1, arguments=[*arguments, "--upstream-names", "pypi:team=acme-*"]
    ) as cluster:
        desk = Desk(lab, cluster, public)
        require(
            [desk.install(it.name) for it in ours] == ["team 1.0"] * 2,
            "cannot judge: the team's packages do not install",
        )
        for status in (404, 303):
            team.hook = lambda request: (status, {"Location": public.url + request.path}, b"")
            time.sleep(20)
            got, code = desk.install("acme-lib"), fetch_code(cluster, ours[0])
            figure = f"`pip install acme-lib` gives the {got}, and a fetch of the team's admitted 1.0 exits {code}"
            require(
                (got, code) == ("team 1.0", 0),
                "cannot judge: in the control, " * (status == 404) + figure,
            )
    return figure


run_check(check)

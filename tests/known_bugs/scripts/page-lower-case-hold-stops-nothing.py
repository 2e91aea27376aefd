"""A hold that the page calls done should stop the Go module whose package URL was given in lower case (INC-3).

Trigger: the cluster has a Go upstream, and has admitted example.test/BurntSushi/toml. Its package URL is pasted in lower case,
as the standard has it, and a hold is placed on what the search opens. The page calls that done, and the module still installs.
Cause: `find_targets` (dashboard/search.py) tries no other case, and `_stops` (dashboard/holds.py) sets `even_unknown` for an
ecosystem with an upstream. So the hold is saved for a module that does not exist.
Right: the module is stopped, or the page does not call the hold done, or its answer names the real module.
Control: the same steps with a module's own spelling stop it.
"""

import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from ecosystems_kit import Served, escaped, module
from images2_kit import request, started_gateway
from product import REASON, Cluster, Short, require, run_check, wait_for
from web2_kit import Page

RELEASE, CONTROL = "example.test/BurntSushi/toml@v1.3.2", "example.test/Control/yaml@v1.0.0"
PATIENCE = 180


def check(lab):
    proxy = Served(lab)
    for release in (RELEASE, CONTROL):
        module(proxy.folder, release)
    with Cluster(
        lab, mirrors=1, max_age=60, arguments=["--upstream", f"golang={proxy.url}"]
    ) as cluster:
        page, (_, address) = Page(cluster), started_gateway(lab, cluster.client())

        def download(release):
            path = f"/golang/{escaped(release).replace('@', '/@v/')}.zip"
            status = request(
                address, "GET", path, headers={"Authorization": f"Bearer {cluster.token}"}
            ).status
            return status if status in (200, 403) else None

        def is_admitted():
            with suppress(Short):
                print(
                    states := {
                        it["filename"]: it["state"]
                        for it in page.open(f"pkg:golang/{RELEASE}")["files"]
                    }
                )
                return "allowed" in states.values()

        def hold(typed):
            try:
                found = list(page.search(typed))
                return (
                    page.hold(found[0], REASON)
                    if found
                    else {"done": False, "result": "nothing matches"}
                )
            except Short as trouble:  # sending it again is safe
                return print(trouble)

        wait_for(
            lambda: download(RELEASE) == download(CONTROL) == 200,
            PATIENCE,
            "cannot judge: the modules did not download",
        )
        wait_for(is_admitted, PATIENCE, "cannot judge: the module was not admitted", 1)
        said = wait_for(
            lambda: hold(f"pkg:golang/{RELEASE.lower()}"),
            PATIENCE,
            "cannot judge: the hold got no answer",
            1,
        )
        wait_for(
            lambda: hold(f"pkg:golang/{CONTROL}"),
            PATIENCE,
            "cannot judge: the control's hold got no answer",
            1,
        )
        # A gateway that has the later hold has the earlier one too.
        wait_for(
            lambda: download(CONTROL) == 403, PATIENCE, "cannot judge: the control was not stopped"
        )
        status = wait_for(
            lambda: download(RELEASE),
            PATIENCE,
            "cannot judge: the module was neither sent nor refused",
        )
    is_honest = status == 403 or not said["done"] or "BurntSushi" in said["result"]
    require(is_honest, f"the page answers {said}, and the module's zip still downloads")
    return f"the page answers {said}, and the download gets {status}"


run_check(check, setup=not Path(".venv/bin/keel").exists())

"""Holds if a replica with a new disk catches up, with the node.toml that it was set up with.

docs/operations.md: a minority of replicas with an empty disk: "Start it. It catches up." And
after `replace-replica`: "The other nodes find it by themselves. Copy their new node.toml out
when convenient." Over time the two other replicas of three are replaced, one at a time, at new
addresses. The first then loses its disk.

Today only its catalog knew where they are. It calls their old addresses for ever and never asks
a mirror, which knows. The cluster runs on with no replica to spare. Control: with the folder's
newest node.toml it catches up.
"""

from lib.authority_kit import Site, empty
from lib.intake_kit import becomes
from lib.product import Lab, free_port, require, run_check, wait_for

PATIENCE = 45


def check(lab: Lab) -> str:
    with Site(lab, authorities=3, mirrors=1, arguments=["--signers", "0"]) as site:
        first, *others = site.authorities
        on_its_machine = (config := site.config(first)).read_text()
        for node in others:
            moved = "admin", "replace-replica", node.name, "--url", f"http://127.0.0.1:{free_port()}"
            site.operate(*moved).ok("cannot judge: replace-replica")
            wait_for(lambda: site.admin.keel("status", "--strict").code == 0, 60, "cannot judge: warnings remain")
        newest = config.read_text()

        def catches_up(text: str) -> bool:
            first.kill()
            empty(first)
            config.write_text(text)
            first.start()
            return becomes(first.healthy, PATIENCE)

        caught_up = catches_up(on_its_machine)
        print(*site.admin.keel("status", "--json").json["warnings"], sep="\n")
        require(catches_up(newest), "cannot judge: it does not catch up with the newest node.toml either")
    figure = f"an emptied replica whose peers have both moved {'caught up' if caught_up else f'did not catch up in {PATIENCE} s'}"
    require(caught_up, figure)
    return figure


run_check(check)

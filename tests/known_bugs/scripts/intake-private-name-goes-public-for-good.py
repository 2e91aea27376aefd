"""Holds if a named upstream that fails for a while does not lose its names to the public one.

docs/intake.md: "While a named upstream fails, new projects are unavailable." Many private
registries answer 404 to a token that has expired or lacks a right. Today intake believes that if
it has taken no project from there yet, or if it has taken one and the npm ping still answers. It
admits the stranger's namesake, and the name stays public after the registry is back. Controls:
with 401, 403 and a login page the name is unavailable, and is the team's afterwards.
"""

from lib.intake_kit import Upstream, becomes
from lib.product import Cluster, Lab, require, run_check, tarball, wheel

GONE = 404, {"Content-Type": "application/json"}, b'{"message": "404 Project Not Found"}'
LOGIN = 200, {"Content-Type": "text/html"}, b"<html><body><form><input name=password></form></body></html>"


def check(lab: Lab) -> str:
    team, public, lost = Upstream(lab), Upstream(lab), []
    with Cluster(lab, mirrors=1, arguments=[*team.options("team"), *public.options(), "--refresh", 2]) as cluster:

        def goes_public(name: str, hook, kinds=(tarball, wheel)) -> list[str]:
            pairs = [[kind(lab.folder(), name, "1.0.0", padding=size) for size in (1, 2)] for kind in kinds]
            for ours, theirs in pairs:
                team.add(ours)
                public.add(theirs)
            team.hook = hook
            taken = [theirs.purl for _, theirs in pairs if cluster.client().fetch(theirs, patience=3).right]
            team.hook = None
            back = all(becomes(lambda: cluster.client().fetch(ours).right, 8) for ours, _ in pairs)
            print(f"{name}: the stranger's {taken} were delivered; afterwards the team's: {back}")
            require(taken or back, f"cannot judge: {name} did not come from the team's index afterwards")
            return taken

        lost += goes_public("none-taken-yet", lambda _: GONE)
        require(not goes_public("control-401", lambda _: (401, {}, b""), [tarball]), "a 401 lets the namesake in")
        lost += goes_public("one-taken", lambda it: None if it.path == "/-/ping" else GONE, [tarball])
        for name, answer in (("control-403", (403, {}, b"")), ("control-login", LOGIN)):
            require(not goes_public(name, lambda _: answer), f"{name} lets the namesake in")
    figure = f"{len(lost)} of 3 private names went to the stranger while the team's index answered 404: {lost}"
    require(not lost, figure)
    return figure


run_check(check)

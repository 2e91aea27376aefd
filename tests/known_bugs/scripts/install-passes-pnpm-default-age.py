"""Holds if `keel install` refuses a lockfile that pnpm refuses for a release that is too young.

pnpm 11 and later refuse a locked release that is under a day old, by default, as their guard
against worms. `keel install` "replaces `pnpm install --frozen-lockfile`". Today it installs that
release and exits 0 without a word. spec/installers.md admits it. Controls: pnpm refuses the same
project, and installs one with an old release.
"""

import json

from lib.install_kit import npm_package, site, write
from lib.intake_kit import now
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    old, young = (npm_package(lab.folder(), name) for name in ("old", "young"))
    with site(lab, old, young) as here:
        locker, projects = here.machine("pnpm"), {}
        for it in (old, young):
            projects[it] = locker.lock(
                write(lab.folder("project"), {"package.json": {"name": "app", "dependencies": {it.name: "1.0.0"}}})
            )
        kind, body = here.registry.pages["/npm/young"]
        listing = json.loads(body)
        here.registry.pages["/npm/young"] = kind, json.dumps(listing | {"time": dict.fromkeys(listing["time"], now())}).encode()
        control = here.machine("pnpm")
        control.own_install(projects[old]).ok("cannot judge: pnpm with an old release")
        refused = control.own_install(projects[young])
        print(refused.text[-500:])
        require(refused.code and not young.installed_in(projects[young]), "cannot judge: pnpm takes the young release")
        result = here.machine("pnpm").install(projects[young])
        print(result.text)
    figure = f"keel install exits {result.code}; the young release is installed: {young.installed_in(projects[young])}"
    require(not young.installed_in(projects[young]), figure)
    return figure


run_check(check, setup=False)

"""Holds if the store erases each stopped package once no install is running (INS-5, STOP-6).

- A tarball that bundles a revoked package is stopped, and its install is refused. Today neither
  the agent nor that refusal erases it, so the revoked code stays unpacked in KEEL_HOME, where
  `keel check` does not see it.
- docs/install.md: a package "that is revoked or held" is erased, and "without an agent, a
  refused install erases it". Today that is so only for a revoked one.
Controls: the agent erases a revoked package, and so does a refused install without an agent.
"""

import time
from pathlib import Path

from lib.install_kit import npm_package, site, write
from lib.product import REVOKED, Lab, require, run_check


def check(lab: Lab) -> str:
    folder = lab.folder()
    inner = npm_package(folder, "inner", files={"mark": "mark of inner"})
    bundle = {
        "node_modules/inner/package.json": '{"name": "inner", "version": "1.0.0"}',
        "node_modules/inner/mark": "mark of carrier",
    }
    carrier = npm_package(folder, "carrier", files=bundle, bundleDependencies=["inner"], dependencies={"inner": "1.0.0"})
    held = npm_package(folder, "held", files={"mark": "mark of held"})
    with site(lab, inner, carrier, held) as here:
        machines = {"with an agent": here.machine("npm11"), "without": here.machine("npm11")}
        cases = [("with an agent", "inner"), ("with an agent", "carrier"), ("without", "inner"), ("without", "held")]
        projects = {
            (how, name): machines[how].lock(write(lab.folder("project"), {"package.json": {"dependencies": {name: "1.0.0"}}}))
            for how, name in cases
        }

        def install(how: str, name: str):
            return machines[how].install(projects[how, name], *["--no-agent"] * (how == "without"))

        def is_stored(how: str, name: str) -> bool:
            files = filter(Path.is_file, (machines[how].client.keel_home / "store").glob("*/*"))
            return any(it.read_bytes() == f"mark of {name}".encode() for it in files)

        for case in cases:
            install(*case).ok("cannot judge: the first install")
            require(is_stored(*case), "cannot judge: it is not in the store")
        here.cluster.revoke(inner)
        here.cluster.admin.keel("hold", held.purl, "--reason", "suspect").ok("cannot judge: keel hold")
        time.sleep(here.cluster.max_age)
        for case in cases:
            install(*case).expect(REVOKED, "cannot judge: the second install")
        time.sleep(here.cluster.max_age)
        kept = [case for case in cases if is_stored(*case)]
    require(all(name != "inner" for _, name in kept), "cannot judge: a revoked package is not erased either")
    figure = f"{len(kept)} of 2 stopped packages stay in the store after their refusal: {kept}"
    require(not kept, figure)
    return figure


run_check(check)

"""Holds if a range installs where the installer's index is a caching proxy that has kept a deleted
release (P5).

Caching proxies keep what upstream deletes. Upstream has lib 1.0 and 2.0, and the proxy also has
1.5, which upstream deleted long ago. Today the agent takes the proxy for an index with a project
of its own, and refuses any range. journal/vetting-what-was-refused.md admits it. Controls: it
installs without keel, and under keel if the proxy lacks 1.5.
"""

from lib.install_kit import any_wheel, site
from lib.product import Lab, StaticRegistry, require, run_check


def check(lab: Lab) -> str:
    first, deleted, last = (any_wheel(lab.folder(), "lib", it) for it in ("1.0", "1.5", "2.0"))
    with site(lab, first, last) as here:

        def install(*releases, keel: bool = True):
            machine, venv = here.machine("uv"), lab.venv(pip=False)
            machine.client.default_registry(StaticRegistry(lab, releases))
            start = machine.client.run if keel else machine.plain
            return start("uv", "pip", "install", "lib>=1.0", venv=venv)

        install(first, deleted, last, keel=False).ok("cannot judge: without keel")
        install(first, last).ok("cannot judge: behind an exact proxy")
        result = install(first, deleted, last)
    figure = f"lib>=1.0 behind a proxy that has kept 1.5: exit {result.code}: {result.text[-330:]}"
    require(result.code == 0, figure)
    return figure


run_check(check, setup=False)

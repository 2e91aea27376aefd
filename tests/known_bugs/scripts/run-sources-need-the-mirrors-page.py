"""Holds if KEEL_SOURCES delivers an upstream's admitted package to an installer whose registry is
that upstream (P5, RUN-9).

docs/installers.md: "When no mirror has the bytes", KEEL_SOURCES names other registries to take
them from. The machine's mirror has an empty cache and has just lost the authority, so its beat
is fresh and it has no bytes. The agent makes the listing from the source's tarballs. But for the
tarball's address it today first wants upstream's stored page, which only mirrors have, and
answers 503.
Control: at the same time, a machine whose registry is the agent's own address installs the
package from that source.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from lib.reportkit import has, require, run_check, said, site


def check(lab):
    with site(lab, max_age=180) as s:
        s.plain.add_npm("needed", "1.0.0")
        s.js("npm", {"needed": "1.0.0"})[0].ok("cannot judge: the first install")
        (mirror,), (authority,) = s.cluster.mirrors, s.cluster.authorities
        mirror.kill()
        shutil.rmtree(mirror.dir)
        mirror.dir.mkdir()
        mirror.start()
        mirror.wait_healthy()
        control, machine = (s.new_machine(env={"KEEL_SOURCES": f"npm={s.plain.url}"}) for _ in range(2))
        for each in (control, machine):
            each.run("true").ok("cannot judge: starting the agent")
        authority.kill()

        def installs(client, registry: str) -> bool:
            folder = s.project("pnpm", {"needed": "^1.0.0"})
            (folder / "pnpm-workspace.yaml").write_text("fetchRetries: 0\nupdateNotifier: false\n")
            result = s.run("pnpm", "install", "--registry", registry, cwd=folder, on=client, timeout=120)
            print(f"{registry}: {said(result, 450)}")
            return bool(has(folder, "needed"))

        with ThreadPoolExecutor() as threads:
            own, usual = threads.map(installs, (control, machine), (f"{control.agent_url}/npm/", s.plain.npm))
    require(own, "cannot judge: the source does not deliver at the agent's own address either")
    figure = f"with upstream's address as its registry, pnpm gets the package from KEEL_SOURCES: {usual}"
    require(usual, figure)
    return figure


run_check(check, setup=False)

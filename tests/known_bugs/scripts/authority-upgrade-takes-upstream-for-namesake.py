"""Holds if pip installs an admitted file at step 3 of the changelog's upgrade, when upstream makes
a release.

CHANGELOG.md: "In this order, installs of admitted files never stop". The cluster is from commit
dd05e14, and its upstream is the company's own index, which the machines' pip.conf names too. The
machines and the mirror are upgraded, and intake is stopped. The index then gets a new version of
a project, and pip asks for the old one.

Today the new agent knows its upstreams' addresses only from an announcement that old intake
never made. So it takes the cluster's own upstream for a foreign index, finds a version that the
catalog lacks, and refuses the whole project as a namesake, until step 5. Its advice is to add
the index that is already the upstream. With `--min-age`, a young release does the same from step
1 on, with intake running.
Controls: the old agent installs it at that moment, and so does the new one in a new cluster
whose intake is stopped. It needs the history of the checkout.
"""

from pathlib import Path

from lib.authority_kit import Site, released
from lib.product import Client, Lab, Result, StaticRegistry, require, run_check, wheel


def installs(lab: Lab, cluster_program: Path, *programs: Path) -> list[Result]:
    """What a machine with each of these programs gets, with intake stopped and a new release upstream."""
    python, folder = lab.keel.with_name("python"), lab.folder()
    index = StaticRegistry(lab, [admitted := wheel(folder, "library", "1.0")])
    with Site(lab, mirrors=1, keel=cluster_program, arguments=["--upstream", f"pypi={index.pypi}"]) as site:

        def install(program: Path) -> Result:
            site.clients.append(machine := Client(lab, site.dir / "client.toml", keel=program))
            machine.default_registry(index)
            result = machine.run(python, "-m", "pip", "install", "--target", to := lab.folder(), "library==1.0")
            require(result.code or (to / admitted.module).is_dir(), "cannot judge: exit 0, and nothing installed")
            return result

        install(cluster_program).ok("cannot judge: the first install")
        (mirror := site.mirrors[0]).kill()
        mirror.command = [str(python), *mirror.command[1:]]
        mirror.start()
        mirror.wait_healthy()
        site.having("intake")[0].kill()
        install(lab.keel).ok("cannot judge: an install before upstream's release")
        index.add(wheel(folder, "library", "2.0"))
        return [install(program) for program in programs]


def check(lab: Lab) -> str:
    installs(lab, lab.keel, lab.keel)[0].ok("cannot judge: it fails in a new cluster too")
    old = released(lab)
    by_old, by_new = installs(lab, old, old, lab.keel)
    by_old.ok("cannot judge: the old agent fails too")
    print(by_new.text)
    figure = f"at step 3 of the upgrade, pip's install of an admitted file exits {by_new.code}"
    require(by_new.code == 0, figure)
    return figure


run_check(check)

"""After a repair, a project's other versions must install beside one whose bytes are lost (REC-16, P5).

Two replicas go back to older disks and one gets an empty disk, so lib 2.0.0 is left only in a mirror's catalog.
`keel repair` is run on the empty one. The version is not marked as lost: `keel status` says for good that it is "being
fetched", and the project's npm listing fails, so that 1.0.0 cannot be installed by name either.
Cause: `repair.rebuild` marks lost files only `elif own`, that is if the repaired replica had a catalog, and the
leader marks only what its own merges bring in.
Control: if the repair is run on a replica with an older disk, the listing has 1.0.0.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site, empty
from product import get, require, tarball, wait_for


def listing_after_a_repair(lab, on_empty):
    """Its HTTP status."""
    copies = lab.folder()
    with Site(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as site:
        site.publish(old := tarball(lab.folder(), "lib", "1.0.0"))
        wait_for(
            lambda: not site.admin.keel("status", "--strict").code,
            30,
            "cannot judge: the cluster has warnings",
        )
        site.down()
        for node in site.authorities[1:]:
            shutil.copytree(node.dir, copies / node.name, symlinks=True)
        require(site.try_up(), "cannot judge: the cluster did not start again")
        site.await_version(site.publish(tarball(lab.folder(), "lib", "2.0.0")), site.mirrors)
        site.down()
        for node in site.authorities:
            empty(node)
        for node in site.authorities[1:]:
            shutil.copytree(copies / node.name, node.dir, symlinks=True, dirs_exist_ok=True)
        shutil.rmtree(
            (mirror := site.mirrors[0]).dir / "blobs", ignore_errors=True
        )  # nobody has installed it yet
        mirror.start()
        wait_for(lambda: site.status_of(mirror), 30, "cannot judge: the mirror did not start")
        repaired = site.authorities[0 if on_empty else 1]
        others = [f"--without={it.name}" for it in site.authorities if it is not repaired]
        site.admin.keel("repair", "--config", site.config(repaired), *others).ok(
            "cannot judge: the repair"
        )
        require(site.try_up(60), "cannot judge: the repaired cluster does not serve")
        site.await_version(site.status_of(site.leader())["version"], [mirror])
        (machine := site.client()).run("true").ok("cannot judge: the agent")
        machine.fetch(old).delivered("cannot judge: the old version's bytes")
        answers = []
        within(
            20,
            lambda: (
                answers.append(get(machine.agent_url + "/npm/lib", timeout=45))
                or answers[-1][0] == 200
            ),
        )
        print(answers[-1][1][:300], site.admin.keel("status").text, sep="\n")
        return answers[-1][0]


def check(lab):
    require(
        listing_after_a_repair(lab, False) == 200,
        "cannot judge: the listing fails after a repair on an older disk too",
    )
    status = listing_after_a_repair(lab, True)
    require(
        status == 200,
        f"after a repair on an empty replica, the listing of a project with one lost version gets HTTP {status}",
    )
    return "the project's other version is listed"


run(check)

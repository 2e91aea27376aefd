"""Data, backups and running clusters of the last code with a catalog of format 4."""

import pytest

from keelmirror.ecosystems.targets import Target
from keelmirror.verify.seals import COMPARED, COMPARISON_SETTINGS
from tests.migration import history
from tests.migration.history import PEOPLES
from tests.migration.upgrading import (
    WITHOUT_MIRRORS,
    answer,
    answers,
    assert_states,
    events,
    old_cluster,
    on_replica,
)
from tests.support.agent import RunningAgent
from tests.support.authority import healthy, leader
from tests.support.cluster import KEEL, eventually, run
from tests.support.faults import valve_to
from tests.support.maven import GROUP, Repository
from tests.support.operating import write_and_install
from tests.support.packages import wheel
from tests.support.released import FORMAT_4, released_keel
from tests.support.upstream import Said, advisory, running_upstream


@pytest.fixture(scope="module")
def program(releases):
    return released_keel(releases, FORMAT_4)


def test_its_data_and_its_backup_open_whole(tmp_path_factory, tmp_path, program):
    with old_cluster(tmp_path_factory, program) as site:
        new = site.new
        history.make_peoples_history(site)
        on_replica(site.old, "backup", tmp_path / "backup")
        before, log = answers(site.old, list(PEOPLES)), events(site.old)
        assert {"allowed", "held", "revoked"} <= {it.state for it in before.values()}

        site.upgrade()
        assert answers(new, list(PEOPLES)) == before and events(new) == log

        new.wipe(*new.names())
        on_replica(new, "restore", tmp_path / "backup", *WITHOUT_MIRRORS)
        new.up()
        site.wait_migrated()
        assert answers(new, list(PEOPLES)) == before and events(new)[1:] == log
        write_and_install(new)


def test_an_election_during_its_upgrade_shuts_no_replica_out(tmp_path_factory, program):
    with old_cluster(tmp_path_factory, program, intake=True, authorities=3) as site:
        new = site.new
        site.old.publish(*(wheel(site.dist, name) for name in ("one", "two", "three")))
        first, second, last = new.names("authority")
        for serial, name in enumerate(("intake-0", *new.names("mirror"), first, second)):
            new.stop(name)
            new.start(name)
            if name in (first, second):
                healthy(new, name)
            site.upstream.advisories = [advisory(f"MAL-{serial}", "PyPI", "bad", [str(serial)])]
            eventually(lambda at=serial: answer(new, f"pkg:pypi/bad@{at}").state == "held", 120)

        new.stop(last)
        eventually(lambda: leader(new, [first, second]) in (first, second), 120)
        new.revoke("pkg:pypi/one@1.0")
        site.old.up()
        healthy(new, last)
        new.kill(first)
        new.revoke("pkg:pypi/two@1.0")  # which needs the old replica
        assert site.stage(second) is None

        new.start(first)
        new.stop(last)
        new.start(last)
        site.wait_migrated()
        states = {"one@1.0": "revoked", "two@1.0": "revoked", "three@1.0": "allowed"}
        states |= {f"bad@{at}": "held" for at in range(serial + 1)}
        assert_states(new, {f"pkg:pypi/{name}": state for name, state in states.items()})
        write_and_install(new)


def test_what_a_new_intake_learns_under_it_counts_and_is_saved_later(
    tmp_path_factory, tmp_path, program
):
    with (
        running_upstream(tmp_path / "team") as team,
        old_cluster(tmp_path_factory, program, intake=True, mirrors=1) as site,
    ):
        new, public = site.new, site.upstream
        team.add_python("own"), public.add_python("own")  # so that each listing compares them
        public.advisories = [advisory("MAL-1", "PyPI", "bad", ["1"])]
        upstreams = f"pypi={public.url}/simple", f"pypi:team={team.url}/simple"
        site.old.keel("up", "--dir", new.folder, *(f"--upstream={it}" for it in upstreams))
        eventually(lambda: answer(site.old, "pkg:pypi/bad@1").state == "held", 120)
        new.restart("intake-0", "mirror-0")
        agent = RunningAgent(new)

        def status():
            return agent.get(f"{public.url}/simple/own/", Accept="text/html").status

        def is_saved():
            with site.catalog("authority-0") as catalog:
                view = catalog.view()
                leaves = (it for _, it in view.leaves(Target("pypi", "bad").prefix))
                is_dated = any(hold.dates for it in leaves for hold in it.holds)
                outcome = view.setting(COMPARISON_SETTINGS, "pkg:pypi/own")
                return is_dated and outcome == COMPARED.encode()

        eventually(lambda: status() == 200, 120)
        # The agent does without a slow intake. One comparison has ended once the next begins.
        goal = public.hits["/simple/own/"] + 3
        eventually(lambda: status() == 200 and public.hits["/simple/own/"] >= goal, 180)
        public.twists["/simple/.*"] = lambda _: Said(503)
        assert status() == 200
        new.restart(*new.names("signer"), *new.names("authority"))
        site.wait_migrated()
        eventually(is_saved, 120)


def test_a_snapshots_stop_says_so_if_its_leader_cannot_name_the_builds(
    tmp_path_factory, tmp_path, program
):
    with (
        old_cluster(tmp_path_factory, program, mirrors=1, signers=0, max_age=600) as site,
        valve_to(site.old.url("authority-0")) as uplink,
    ):
        new, build = site.new, f"pkg:maven/{GROUP}/lib@1-20240102.030405-1"
        Repository(tmp_path).add("lib", build.partition("@")[2])
        site.old.publish(*tmp_path.rglob("*.pom"), *tmp_path.rglob("*.jar"))
        new.detour("mirror-0", {"authority-0": uplink.url})
        new.keel("fetch", build, "--to", "out")
        uplink.holds = "all"
        said = new.keel("hold", f"pkg:maven/{GROUP}/lib@1-SNAPSHOT", "--reason", "suspect", code=4)
        assert "newest builds may be left out" in said.output
        assert new.keel("review", "--json", build).json["targets"][0]["state"] == "held"


def test_it_can_be_told_from_this_release(program):
    assert run([*program, "--version"]).stdout != run([*KEEL, "--version"]).stdout

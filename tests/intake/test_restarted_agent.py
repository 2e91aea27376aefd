"""What an index has told an installer still counts once the agent has been replaced."""

import os
import signal

import pytest

from keelmirror.agent.base import control
from tests.intake.test_confusion import indexes, versions
from tests.intake.test_other_indexes import proxy
from tests.intake.test_pages_of_links import link
from tests.support.upstream import Said, running_upstream

PATIENT = "--retries=12"  # while no agent listens


@pytest.fixture
def fatal(site, tmp_path):
    """An empty index, at whose first request the agent is killed."""
    killed = []

    def kill_once(said):
        if not killed:
            killed.append(control.find(site.cluster.home).pid)
            os.kill(killed[0], signal.SIGKILL)
        return said

    with running_upstream(tmp_path / "fatal") as index:
        index.twists["/simple/.*"] = kill_once
        yield index
    assert killed


@pytest.mark.parametrize("first", ["team", "public"])
def test_a_strangers_higher_version_stays_out(site, upstream, team, fatal, first):
    upstream.add_python(name := f"restarted{first}", "1")
    proxy(team, upstream, name)  # a file that the stranger has copied
    upstream.add_python(name, "99"), team.add_python(name, "2")
    one, other = (team, upstream) if first == "team" else (upstream, team)
    words = *indexes(one, fatal), "--extra-index-url", f"{other.url}/simple"
    assert versions(site, "pip", PATIENT, *words, name) == []


@pytest.mark.parametrize("way", ["read", "down"])
def test_so_it_does_beside_a_page_of_links(site, upstream, team, fatal, way):
    upstream.add_python(name := f"restartedpage{way}", "99")
    link(team, "/wheels/", [team.add_python(name, "1")])
    if way == "down":
        team.twists[".*"] = lambda _: Said(504)  # which pip does not retry
    words = "-f", f"{team.url}/wheels/", *indexes(fatal, upstream)
    assert versions(site, "pip", PATIENT, *words, name) == []


def test_a_project_that_only_one_index_lists_installs(site, upstream, team, fatal):
    upstream.add_python(name := "restartedalone", "1")
    proxy(team, upstream, name)
    assert versions(site, "pip", PATIENT, *indexes(team, fatal), name) == ["1"]


def test_a_note_that_a_full_disk_has_lost_lets_no_stranger_in(site, upstream, team, fatal):
    upstream.add_python(name := "restartedfull", "99"), team.add_python(name, "2")
    notes = site.cluster.home / "agent/asked"

    def fill(said):
        for path in notes.glob("[0-9]*"):
            path.unlink(), path.symlink_to("/dev/full")
        return said

    def empty(said):
        for path in notes.glob("[0-9]*"):
            path.unlink()
        return said

    team.twists["/simple/.*"], fatal.twists[".*"] = fill, empty
    fatal.twists |= {"/simple/.*": fatal.twists.pop("/simple/.*")}
    words = *indexes(team, fatal), "--extra-index-url", f"{upstream.url}/simple"
    team.add_python(name, "1"), upstream.add_python(name, "1")  # so the team's listing is passed on
    assert versions(site, "pip", PATIENT, *words, name) == []

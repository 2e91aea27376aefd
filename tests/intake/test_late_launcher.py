"""A `keel run` that reaches the next agent after its pip must not lift pip's inherited refusals."""

import os
import signal
import sys
import time
from pathlib import Path

from keelmirror.agent.base import control
from tests.intake.test_confusion import versions
from tests.intake.test_pages_of_links import link
from tests.support.upstream import Said, running_upstream


def launcher(name):
    ids = " ".join(it.read_text() for it in Path("/proc/self/task").glob("*/children")).split()
    return next(int(it) for it in ids if name in Path(f"/proc/{it}/cmdline").read_text())


def test_a_late_launcher_lifts_no_refusal(site, upstream, team, tmp_path):
    upstream.add_python(name := "liftedlate", "99")
    link(team, "/wheels/", [team.add_python(name, "1")])
    team.twists[".*"] = lambda _: Said(504)
    killed = []

    def restart(said):
        if not killed:
            killed.append(control.find(site.cluster.home).pid)
            os.kill(launcher(name), signal.SIGSTOP)
            os.kill(killed[0], signal.SIGKILL)
            site.cluster.keel("run", "--", "true")
        return said

    def resume(said):
        os.kill(launcher(name), signal.SIGCONT)
        time.sleep(2)  # a slow index; too short a wait can only hide the bug
        return said

    with running_upstream(tmp_path / "a") as one, running_upstream(tmp_path / "b") as two:
        one.twists["/simple/.*"], two.twists["/simple/.*"] = restart, resume
        more = (f"--extra-index-url={it.url}/simple" for it in (two, upstream))
        words = "-f", f"{team.url}/wheels/", "-i", f"{one.url}/simple", *more
        assert versions(site, "pip", "--retries=12", *words, name) == []


def test_nor_does_another_install_while_it_is_paused(site, upstream, team, tmp_path):
    upstream.add_python(name := "liftedbyother", "99")
    upstream.add_python(other := "bystander", "1")
    link(team, "/wheels/", [team.add_python(name, "1")])
    team.twists[".*"] = lambda _: Said(504)
    paused, installed = [], []

    def restart(said):
        if not paused:
            paused.append(launcher(name))
            agent = control.find(site.cluster.home).pid
            os.kill(paused[0], signal.SIGSTOP)
            os.kill(agent, signal.SIGKILL)
            site.cluster.keel("run", "--", "true")
        return said

    def install_other(said):
        try:
            installed.append(versions(site, "pip", other))
        finally:
            os.kill(paused[0], signal.SIGCONT)
        return said

    with running_upstream(tmp_path / "a") as one, running_upstream(tmp_path / "b") as two:
        one.twists["/simple/.*"], two.twists["/simple/.*"] = restart, install_other
        more = (f"--extra-index-url={it.url}/simple" for it in (two, upstream))
        words = "-f", f"{team.url}/wheels/", "-i", f"{one.url}/simple", *more
        assert versions(site, "pip", "--retries=12", *words, name) == []
    assert installed[0] == ["1"]


def test_nor_does_it_for_a_program_that_has_pip_inside_it(site, upstream, team, tmp_path):
    """The agent knows of no installer there, with or without a restart."""
    upstream.add_python(name := "liftedinside", "99")
    upstream.add_python(other := "onlooker", "1")
    team.add_python(name, "1")
    team.twists[".*"] = lambda _: Said(504)
    (tool := tmp_path / "tool.py").write_text("import pip, sys; sys.exit(pip.main(sys.argv[1:]))")
    installed, folder = [], site.folder()

    def install_other(said):
        installed.append(versions(site, "pip", other))
        return said

    with running_upstream(tmp_path / "a") as one:
        one.twists["/simple/.*"] = install_other
        env = {"PIP_INDEX_URL": f"{team.url}/simple", "PIP_RETRIES": "12"}
        env["PIP_EXTRA_INDEX_URL"] = f"{one.url}/simple {upstream.url}/simple"
        words = "install", "--target", folder, name
        site.keel("run", "--", sys.executable, tool, *words, env=env, code=None)
    assert installed[0] == ["1"] and not [*folder.glob("*.dist-info")]

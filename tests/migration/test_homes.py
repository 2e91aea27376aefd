"""A KEEL_HOME that the released keel has used."""

import random

import pytest

from keelmirror.agent.base import control
from tests.migration.history import hold
from tests.migration.upgrading import answer, assert_states
from tests.support.folders import files_under
from tests.support.liar import Replays, lying_mirror, withholds_bytes
from tests.support.packages import npm_tarball, wheel
from tests.support.tools import VENV, js_path

UV = VENV / "bin/uv", "pip", "install", "--python", VENV / "bin/python"


@pytest.fixture
def site(make_old):
    return make_old()


def test_cached_files_are_kept_and_stops_made_meanwhile_reach_them(site):
    old, new, dist = site.old, site.new, site.dist
    names = "small", "before", "after", "held"
    large = wheel(dist, "large", files={"large/data": random.Random(0).randbytes(3 << 20)})
    old.publish(large, *(wheel(dist, name) for name in names))
    targets = [f"pkg:pypi/{name}@1.0" for name in ("large", *names)]
    old.keel("fetch", "--to", "out", *targets, home="used")
    old.revoke("pkg:pypi/before@1.0")
    site.upgrade()
    new.revoke("pkg:pypi/after@1.0")
    hold(new, "pkg:pypi/held", reason="later")
    site.settle()

    with lying_mirror(new) as liar:
        liar.lie, env = withholds_bytes, {"KEEL_MIRRORS": liar.url}
        expected = "allowed", "allowed", "revoked", "revoked", "held"
        assert_states(new, dict(zip(targets, expected, strict=True)), home="used", env=env)
        assert answer(new, targets[1], "--timeout", "2", env=env).state == "unavailable"


def test_it_never_goes_back_to_before_what_the_old_release_saw(site):
    old, new, target = site.old, site.new, "pkg:pypi/bad@1.0"
    old.publish(wheel(site.dist, "bad"), wheel(site.dist, "other"))
    with lying_mirror(new) as liar:
        liar.lie, env = Replays(), {"KEEL_MIRRORS": liar.url}
        assert answer(new, target, env=env).state == "allowed"
        liar.lie.frozen = True
        old.revoke(target)
        site.settle()
        assert answer(old, "pkg:pypi/other@1.0", home="used").state == "allowed"
        site.upgrade()

        refused = answer(new, target, "--timeout", "3", home="used", env=env)

        assert refused.state in ("stale", "unavailable") and not refused.files
        assert answer(new, target, env=env).state == "allowed", "the replayed beat is still fresh"


def test_the_old_agent_is_replaced_and_the_installers_caches_stay_vetted(site, tmp_path):
    old, new = site.old, site.new
    old.publish(wheel(site.dist, "lib"), npm_tarball(site.dist, "lib"))
    env = {"PATH": js_path(tmp_path / "js"), "HOME": str(tmp_path)}

    def install(cluster, name, *, code=0):
        """Returns what was installed."""
        (folder := tmp_path / name).mkdir()
        (folder / "package.json").write_text("{}")
        for command in ((*UV, "--target", folder, "lib"), ("npm", "install", "lib@1.0.0")):
            cluster.keel("run", "--", *command, home="used", cwd=folder, env=env, code=code)
        return [it for it in ("lib", "node_modules/lib") if (folder / it).exists()]

    def cached():
        return {it for it in files_under(new.base / "used/run/caches") if "trash" not in it.parts}

    def can_read(file):
        return not new.keel("run", "--", "cksum", file, home="used", env=env, code=None).returncode

    assert len(install(old, "old")) == 2
    numbered, agent = cached(), control.Folder(new.base / "used").holder()

    assert len(install(new, "machine-upgraded")) == 2
    assert control.Folder(new.base / "used").holder() != agent
    numbered = {it for it in numbered if "1" in it.parts}
    assert numbered and cached().isdisjoint(numbered)
    tarballs = {it for it in cached() if it.read_bytes().startswith(b"\x1f\x8b")}
    unpacked = {it for it in cached() if "archive-v0" in it.parts}
    kept = tarballs | unpacked
    site.upgrade()
    assert len(install(new, "cluster-upgraded")) == 2
    assert tarballs and unpacked and kept <= cached()
    modules = {it for it in unpacked if it.suffix == ".py"}
    assert modules and all(map(can_read, tarballs | modules))

    new.revoke("pkg:pypi/lib@1.0", "pkg:npm/lib@1.0.0")
    site.settle()
    assert install(new, "revoked", code=None) == []
    assert cached().isdisjoint(kept)


def test_what_it_had_proved_needs_no_new_proof_once_the_machine_is_upgraded(site):
    target = "pkg:pypi/known@1.0"
    site.old.publish(wheel(site.dist, "known"))
    assert answer(site.old, target, home="used").state == "allowed"
    with lying_mirror(site.new) as relay:
        env = {"KEEL_MIRRORS": relay.url}
        assert answer(site.new, target, home="used", env=env).state == "allowed"
        assert not [ask for ask in relay.asks if ask.files or ask.prove]
        assert answer(site.new, target, env=env).state == "allowed"
        assert [ask for ask in relay.asks if ask.files]

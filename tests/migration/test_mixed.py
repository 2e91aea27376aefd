"""Nodes and machines of 0.5.0 beside this release's, in the manual's order and against it."""

import shutil

from packaging.version import Version

from keelmirror import __version__
from keelmirror.mirror.marker import BeatMarker
from tests.migration.test_unsigned_absence import asks_for_another_name
from tests.migration.upgrading import answer, assert_states
from tests.support.cluster import eventually, run
from tests.support.liar import lying_mirror
from tests.support.operating import admin
from tests.support.packages import wheel
from tests.support.tools import VENV
from tests.support.upstream import advisory

PIP = VENV / "bin/python", "-m", "pip", "install"


def test_pip_takes_this_release_for_the_later_one(previous):
    assert Version(run([*previous, "--version"]).stdout.split()[-1]) < Version(__version__)


def test_an_intake_node_that_is_upgraded_last_holds_malware_and_then_admits_nothing(make_previous):
    site = make_previous(intake=True, mirrors=1, signers=0)
    for name in ("good", "bad", "later"):
        site.upstream.add_python(name, "1.0")
    site.new.restart("mirror-0", "authority-0")
    site.tell([advisory("MAL-1", "PyPI", "bad", ["1.0"])])
    eventually(lambda: site.new.keel("review", "pkg:pypi/bad@1.0", "--json").json["holds"])
    for keel in (site.old, site.new):
        assert_states(keel, {"pkg:pypi/good@1.0": "allowed", "pkg:pypi/bad@1.0": "held"})

    assert "intake-0" in site.finish("--yes").stdout
    assert not answer(site.new, "pkg:pypi/later@1.0", "--timeout", "3").files
    assert answer(site.new, "pkg:pypi/good@1.0").state == "allowed"
    site.new.restart("intake-0")
    assert_states(site.new, {"pkg:pypi/later@1.0": "allowed", "pkg:pypi/bad@1.0": "held"})


def test_a_new_machine_is_not_misled_about_an_old_clusters_upstream(make_previous, tmp_path):
    site = make_previous(intake=True, signers=0)
    new, index = site.new, {"PIP_INDEX_URL": f"{site.upstream.url}/simple"}
    site.upstream.add_python("wanted", "1.0")
    with lying_mirror(new) as first, lying_mirror(new) as second:
        first.lie = second.lie = asks_for_another_name
        env = {"KEEL_MIRRORS": f"{first.url},{second.url},{new.url('mirror-1')}"}
        assert answer(new, "pkg:pypi/wanted@1.0", env=env).state == "allowed"

    new.keel("run", "--", *PIP, "--target", tmp_path / "before", "wanted==1.0", env=index)
    new.restart(*new.names("mirror"))
    new.kill("intake-0")
    site.upstream.add_python("wanted", "2.0")  # which is no namesake
    words = "run", "--", *PIP, "--target", tmp_path / "after", "wanted==1.0"
    new.keel(*words, env=index, home="fresh")
    assert (tmp_path / "after/wanted").is_dir()


def test_an_upgraded_machine_takes_nothing_older_than_it_has_seen(make_previous, tmp_path):
    site, target = make_previous(mirrors=1, signers=0), "pkg:pypi/victim@1.0"
    old, new = site.old, site.new
    old.publish(wheel(site.dist, "victim"))
    first = {"config": shutil.copy(old.client_file, tmp_path)}
    old.down()
    snapshot = shutil.copytree(old.folder, tmp_path / "snapshot", symlinks=True)
    old.up()
    admin(old, "renew-root"), admin(old, "renew-root")
    old.revoke(target)
    assert answer(old, target, home="used", **first).state == "revoked"

    old.cut_power("authority-0")
    old.kill("mirror-0")
    BeatMarker(old.node_config("mirror-0")).path.unlink(missing_ok=True)
    shutil.rmtree(old.folder)
    shutil.copytree(snapshot, old.folder, symlinks=True)
    old.up()
    assert answer(new, target, **first).state == "allowed", "the snapshot lacks the revocation"
    assert not answer(new, target, "--timeout", "5", home="used", **first).files

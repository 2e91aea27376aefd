"""Intake reads the npm tarballs that the released keel admitted."""

import gzip
import random

import pytest
from msgspec.structs import replace

from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry
from tests.intake.test_bundles import offer
from tests.migration.upgrading import answer, events, old_cluster
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.odd_tarballs import END, member, odd_tarballs, package_json
from tests.support.packages import npm_tarball
from tests.support.released import RELEASE_0_3_0, released_keel
from tests.support.upstream import running_upstream


def entries(site, names):
    with site.catalog("authority-0") as catalog:
        rows = (row for name in names for row in catalog.view().leaves(Target("npm", name).prefix))
        return {leaf.project: leaf for _, leaf in rows if type(leaf) is Entry}


def test_old_tarballs_get_manifests_that_name_all_that_they_bundle(make_old):
    site = make_old(intake=True)
    upstream, new = site.upstream, site.new
    noise = member("package/noise", random.Random(0).randbytes(3 << 20))
    tarballs = {
        "large": gzip.compress(member("package/package.json", package_json("large")) + noise + END),
        "bundling": odd_tarballs("bundling")["ordinary"],
        "hiding": odd_tarballs("hiding")["not-gzipped"],
        "damaged": odd_tarballs("damaged")["ordinary"][:-30],
    }
    for name, data in tarballs.items():
        offer(upstream, name, data)
    for name in ("inner", "held"):
        upstream.add_npm(name)
    names = [*tarballs, "inner", "held"]
    site.old.keel("fetch", "--to", "admitted", *(f"pkg:npm/{name}@1.0.0" for name in names))
    site.old.keel("hold", "pkg:npm/held@1.0.0", "--reason", "odd")
    before, log = entries(site, names), events(site.old)
    upstream.files.clear()
    site.upgrade()

    def inspected():
        return {name for name, entry in entries(site, names).items() if entry.inspected}

    def alerts():
        return sorted(new.keel("review", "--json").json["alerts"])

    right = {"large", "bundling", "hiding", "inner", "held"}
    eventually(lambda: inspected() >= right)
    uploaded = 1577934245  # the earlier release had dated them by their admission
    eventually(lambda: {it.published for it in entries(site, names).values()} == {uploaded})
    for name in {*names} - {"hiding"}:
        expected = replace(before[name], inspected=name in right, published=uploaded)
        assert entries(site, [name])[name] == expected
    (again,) = [it for it in events(new) if it not in log]
    assert again["action"] == "admit" and "hiding" in str(again)
    (damaged,) = alerts()
    assert "pkg:npm/damaged@1.0.0" in damaged and "cut short" in damaged

    new.revoke("pkg:npm/inner@1.0.0")
    agent = RunningAgent(new)
    for name in ("bundling", "hiding"):
        path = f"/npm/{name}/-/{name}-1.0.0.tgz"
        eventually(lambda path=path: agent.get(path).status == 403)


@pytest.mark.parametrize("held", [False, True])
def test_a_copy_that_0_3_0_admitted_is_stopped_with_the_original(
    tmp_path_factory, tmp_path, releases, held
):
    """Also on a machine that has installed it since the upgrade, and before it was read again."""
    program, copy = released_keel(releases, RELEASE_0_3_0), "pkg:npm/copy@1.0.0"
    with old_cluster(tmp_path_factory, program, intake=True, mirrors=1) as site:
        new = site.new
        site.upstream.add_npm("original")
        site.upstream.add_npm(
            "copy", data=npm_tarball(tmp_path, "original", files={"a": "b"}).read_bytes()
        )
        for target in ("pkg:npm/original@1.0.0", copy):
            assert answer(site.old, target).state == "allowed"
        if held:
            site.old.keel("hold", copy, "--reason", "odd")
        site.old.down()
        new.start(*(it for it in new.names() if it != "intake-0"))
        new.revoke("pkg:npm/original@1.0.0")
        assert answer(new, copy, home="warm").state == ("held" if held else "allowed")
        new.start("intake-0")
        eventually(lambda: entries(site, ["copy"])["copy"].bundles)
        new.keel("release", copy)
        eventually(lambda: answer(new, copy, home="warm").state == "revoked")
        assert answer(new, copy).state == "revoked"
        assert "read again" not in str(new.status()["warnings"])


def test_a_copy_that_0_3_0_imported_is_stopped_with_the_original(
    tmp_path_factory, tmp_path, releases
):
    program = released_keel(releases, RELEASE_0_3_0)
    with (
        old_cluster(tmp_path_factory, program, intake=True, mirrors=1) as site,
        running_upstream(tmp_path_factory.mktemp("other")) as other,
    ):
        new, repacked = site.new, npm_tarball(tmp_path, "original", files={"a": "b"})
        other.add_npm("copy", data=repacked.read_bytes())
        (names := tmp_path / "names").write_text("copy\n")
        site.old.keel("import", f"npm={other.url}/npm", "--names", names)
        site.old.publish(npm_tarball(tmp_path / "own", "original"), npm_tarball(tmp_path, "plain"))
        before = entries(site, ["plain"])
        site.upgrade()
        new.revoke("pkg:npm/original@1.0.0")
        assert answer(new, "pkg:npm/copy@1.0.0", home="warm").state == "allowed"
        site.finish_anyway()
        eventually(lambda: answer(new, "pkg:npm/copy@1.0.0", home="warm").state == "revoked")
        assert answer(new, "pkg:npm/copy@1.0.0").state == "revoked"
        assert entries(site, ["plain"]) == before
        assert answer(new, "pkg:npm/plain@1.0.0").state == "allowed"

"""`keel review`: why things are stopped, and deciding on what intake holds."""

import pytest

from keelmirror.node.stops import PAGE_ITEMS
from keelmirror.verify.leaves import Range
from keelmirror.wire.writes import MAX_ADVISED, MAX_OPS, Advise
from tests.support.cluster import KEEL
from tests.support.holds import Holds
from tests.support.operating import token
from tests.support.terminal import answering_late, on_terminal


@pytest.fixture
def holds(make_cluster):
    return Holds(make_cluster(mirrors=1))


def review(holds, *words, **options):
    return holds.cluster.keel("review", *words, **options)


def found(holds, *targets):
    rows = review(holds, "--json", *targets).json["holds"]
    return {(it["target"], it["state"], it["advisory"] or it["source"], it["scope"]) for it in rows}


def versions(project, *numbers):
    return [f"pkg:pypi/{project}@{number}" for number in numbers]


def test_it_shows_every_hold_by_source_with_the_admitted_first(holds):
    assert review(holds).stdout == "Nothing is held.\n"
    holds.see("a-seen", "1")
    holds.admit("z-used", "1", "2", "3")
    holds.advise("a-seen", "MAL-1", "1", "9")
    holds.advise("z-used", "MAL-2", ranges=[Range("", "2", True)])
    holds.advise("wrong", "MAL-3")
    holds.remove("pkg:pypi/z-used@3")
    holds.cluster.keel("hold", "pkg:pypi/a-seen", "--reason", "odd\n\x1b[2J")
    review(holds, "--release", "--yes", "pkg:pypi/wrong")

    assert review(holds).stdout.splitlines() == [
        "4 holds, 2 with admitted files.",
        "By people: 1, 0 with admitted files",
        "  pkg:pypi/a-seen (whole project; a person)  odd\\n\\x1b[2J",
        "By advisories: 2, 1 with admitted files",
        "  pkg:pypi/z-used (versions <=2; advisory MAL-2; 2 admitted files)  MAL-2: malware",
        "  pkg:pypi/a-seen (versions 1, 9; advisory MAL-1)  MAL-1: malware",
        "By removals: 1, 1 with admitted files",
        "  pkg:pypi/z-used@3 (whole version; removal from upstream; 1 admitted file)  "
        "removed from upstream",
        "Overruled by a person: 1",
        "  pkg:pypi/wrong (whole project; advisory MAL-3)  MAL-3: malware",
    ]
    said = review(holds, "--json").json
    assert said["counts"] == {"person": 1, "advisory": 2, "removal": 1} and said["alerts"] == []
    assert said["doubts"] == [
        {"target": "pkg:pypi/z-used", "reason": "MAL-2: malware", "admitted": True},
        {"target": "pkg:pypi/z-used@3", "reason": "removed from upstream", "admitted": True},
        {"target": "pkg:pypi/a-seen@1", "reason": "MAL-1: malware", "admitted": False},
        {"target": "pkg:pypi/a-seen@9", "reason": "MAL-1: malware", "admitted": False},
    ]


def test_a_target_shows_what_covers_it_and_what_lies_within_it(holds):
    keel, project = holds.cluster.keel, "pkg:pypi/lib"
    digest = "sha256:" + holds.admit("lib", "1", "2", "3").digest.hex()
    holds.admit("lib", "2", filename="lib-2.zip")
    holds.advise("lib", "MAL-1", ranges=[Range("5")])
    holds.advise("lib", "MAL-2", "1.0")
    keel("hold", digest, "--reason", "these bytes")
    holds.cluster.revoke(file := f"{project}@2?file_name=lib-2.zip", f"{project}@3", reason="bad")
    in_range, named = (project, "held", "MAL-1", "range"), (project, "held", "MAL-2", "version")
    on_bytes = digest, "held", "person", "bytes"

    assert found(holds, project) == {in_range, named, on_bytes}
    assert found(holds, f"{project}@1") == found(holds, digest) == {named, on_bytes}
    revocations = review(holds, project, "--json").json["revocations"]
    assert [it["target"] for it in revocations] == [file, f"{project}@3"]
    assert review(holds, *versions("lib", 2, 4, 6)).stdout.splitlines() == [
        f"{project}@2: partly stopped",
        f"  revoked    {file} (one file)  bad",
        f"{project}@4: not in the catalog, with no revocation or hold",
        f"{project}@6: held",
        f"  held       {project} (versions >=5; advisory MAL-1)  MAL-1: malware",
    ]
    keel("hold", f"{project}@2", "--reason", "its other file")
    assert review(holds, f"{project}@2").stdout.startswith(f"{project}@2: held\n")
    holds.cluster.revoke(unpublished := "sha256:" + "0" * 64, reason="seen elsewhere")
    assert f"{unpublished} (bytes)  seen elsewhere" in review(holds, unpublished).stdout


def test_an_advisory_is_shown_and_overruled_under_another_name_of_its_bytes(holds):
    holds.see("origin", "1")
    holds.admit("copy", "1", seed="origin-1.tar.gz")
    holds.advise("origin", "MAL-1", "1")
    assert "(the bytes of pkg:pypi/origin@1?" in review(holds, "pkg:pypi/copy").stdout
    assert "1 with admitted files" in review(holds).stdout
    review(holds, "--release", "--yes", "pkg:pypi/copy")
    assert holds.states("pkg:pypi/copy@1", "pkg:pypi/origin@1") == ["allowed", "held"]


@pytest.mark.parametrize(("option", "state"), [("--revoke", "revoked"), ("--release", "allowed")])
def test_nothing_changes_until_a_person_agrees(holds, option, state):
    assert "Nothing to re" in review(holds, option).stdout
    holds.admit("lib", "1")
    holds.advise("lib", "MAL-1", "1")
    shown = review(holds, option, code=2).stderr
    assert "This would" in shown and "MAL-1" in shown and "pass --yes" in shown
    command, env = [*KEEL, "review", option], holds.cluster.environment()
    assert on_terminal(command, env, "\n")[0] == 1
    assert holds.states("pkg:pypi/lib@1") == ["held"]
    code, shown = on_terminal(command, env, "y\n")
    assert code == 0 and "d 1 file (1 changed)" in shown
    assert holds.states("pkg:pypi/lib@1") == [state]
    assert review(holds, "--json").json["doubts"] == []
    assert "Nothing to re" in review(holds, option).stdout


def test_revoking_takes_what_advisories_hold_and_nothing_else(holds):
    keel = holds.cluster.keel
    holds.admit("lib", "1", "2", "3", "4", "5", "6")
    holds.admit("lib", "4", filename="lib-4.zip")
    holds.advise("lib", "MAL-1", "0.5", "no/version", ranges=[Range("2", "5")])
    holds.remove("pkg:pypi/lib@5")
    keel("hold", "pkg:pypi/lib@6", "--reason", "looking")
    spared = "pkg:pypi/lib@3", "pkg:pypi/lib@4?file_name=lib-4.zip"
    review(holds, "--release", "--yes", *spared)

    result = review(holds, "--revoke", "--yes", "--json")
    assert "revoke 2 versions and 1 file for good" in result.stderr
    assert result.json["file_count"] == 2 and "no%2Fversion" in result.json["left_out"][0]
    revoked = *versions("lib", 0.5, 2), "pkg:pypi/lib@4?file_name=lib-4.tar.gz"
    assert holds.states(*revoked) == ["revoked"] * 3
    assert holds.states("pkg:pypi/lib@1", *spared) == ["allowed"] * 3
    assert holds.states(*versions("lib", 2.5, 5, 6)) == ["held"] * 3


def test_with_targets_a_decision_applies_to_those_alone(holds):
    for project in ("lib", "other"):
        holds.admit(project, "1", "2", "3")
        holds.advise(project, "MAL-1")
    digest = holds.admit("lib", "4").digest.hex()
    review(holds, "--revoke", "--yes", *versions("lib", 1, 9), f"sha256:{digest}")
    review(holds, "--release", "--yes", "pkg:pypi/lib@2")
    states = holds.states(*versions("lib", 1, 9, 4, 2, 3), "pkg:pypi/other@1")
    assert states == ["revoked", "revoked", "revoked", "allowed", "held", "held"]
    assert found(holds, "pkg:pypi/lib@2") == {("pkg:pypi/lib@2", "overruled", "MAL-1", "version")}
    assert "Nothing to release" in review(holds, "--release", "pkg:pypi/lib@2").stdout


def test_a_release_ends_no_persons_hold_and_a_removals_only_by_name(holds):
    for project in ("lib", "pulled"):
        holds.admit(project, "1", "2")
        holds.advise(project, "MAL-1")
    holds.cluster.keel("hold", "pkg:pypi/lib@2", "--reason", "looking")
    holds.remove("pkg:pypi/pulled@2")
    targets = *versions("lib", 1, 2), *versions("pulled", 1, 2)

    result = review(holds, "--release", "--yes")
    assert "Released 2 files" in result.stdout and "held (looking)" in result.stdout
    assert "held (removed from upstream)" in result.stdout
    assert review(holds, "--json").json["counts"] == {"person": 1, "advisory": 0, "removal": 1}
    assert holds.states(*targets) == ["allowed", "held", "allowed", "held"]
    review(holds, "--release", "--yes", "pkg:pypi/lib", "pkg:pypi/pulled")
    assert holds.states(*targets) == ["allowed", "held", "allowed", "allowed"]


def test_what_is_held_while_it_asks_is_not_decided_on(holds):
    holds.admit("lib", "1", "2", "3")
    holds.advise("lib", "MAL-1", "1")
    assert (
        answering_late(
            holds.cluster, ["review", "--release"], lambda: holds.advise("lib", "MAL-2", "2")
        )
        == 1
    )
    assert holds.states(*versions("lib", 1, 2)) == ["held", "held"]
    assert (
        answering_late(
            holds.cluster, ["review", "--revoke"], lambda: holds.advise("lib", "MAL-2", "2", "3")
        )
        == 0
    )
    assert holds.states(*versions("lib", 1, 2, 3)) == ["revoked", "revoked", "held"]
    assert (
        answering_late(holds.cluster, ["review", "--release"], lambda: holds.advise("new", "MAL-3"))
        == 0
    )
    assert holds.states("pkg:pypi/lib@3", "pkg:pypi/new@1") == ["allowed", "held"]


def test_many_pages_of_holds_stay_brief_and_are_all_released(holds):
    names = [f"junk-{number}" for number in range(PAGE_ITEMS)]
    holds.admit(names[-1], "1")
    holds.write(*(Advise("pypi", name, f"MAL-{name}", "", ("1",)) for name in names))
    lines = review(holds).stdout.splitlines()
    assert len(lines) < 25 and names[-1] in lines[2] and "9,980 more" in lines[-1]
    doubts = review(holds, "--json").json["doubts"]
    assert sorted(it["target"] for it in doubts) == sorted(f"pkg:pypi/{it}@1" for it in names)
    review(holds, "--release", "--yes")
    assert review(holds).stdout.startswith("Nothing is held.\nOverruled by a person: 10,000")


def test_more_versions_than_one_write_takes_are_all_revoked(holds):
    named = tuple(f"1.{number}" for number in range(500))
    projects = [f"junk-{number}" for number in range(MAX_OPS // len(named) + 1)]
    holds.write(*(Advise("pypi", name, "MAL-1", "", named) for name in projects))
    said = review(holds, "--revoke", "--yes", timeout=900).stdout
    assert f"Revoked {len(projects) * len(named):,} versions by name" in said
    assert review(holds, "--json").json["doubts"] == []


def test_an_advisory_may_name_very_many_versions(holds):
    holds.admit("lib", *(f"1.{number}" for number in range(1000)))
    holds.advise("lib", "MAL-1", *(f"1.{number}" for number in range(MAX_ADVISED)))
    assert "1.4 and 99,995 more; advisory MAL-1; 1,000 admitted files" in review(holds).stdout


def test_it_needs_one_replica_and_an_operators_token(make_cluster, tmp_path):
    holds = Holds(cluster := make_cluster(authorities=3, mirrors=1))
    holds.advise("lib", "MAL-1")
    assert "admin.toml" in review(holds, config=cluster.client_file, code=2).stderr
    token(cluster, "issue", "ci", "--scope", "publish", "--out", tmp_path / "ci.toml")
    assert "scope revoke or audit" in review(holds, config=tmp_path / "ci.toml", code=1).stderr
    cluster.kill(cluster.leader())
    assert "MAL-1" in review(holds).stdout

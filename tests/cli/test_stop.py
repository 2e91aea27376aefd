"""`keel revoke`, `keel hold` and `keel release` on a running cluster."""

import sys

import pytest

from keelmirror.ecosystems.archives import inspect
from tests.support.cluster import KEEL
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.terminal import on_terminal


@pytest.fixture
def fetch(shared_cluster, tmp_path):
    return lambda target, *words, code=0: shared_cluster.keel(
        "fetch", target, "--to", tmp_path / "out", *words, home=tmp_path / "home", code=code
    )


def test_a_refusal_has_its_package_and_reason_even_for_a_cached_file(
    shared_cluster, fetch, tmp_path
):
    shared_cluster.publish(npm_tarball(tmp_path, "@acme/pad"))
    fetch("pkg:npm/@acme/pad@1.0.0")
    revoked = shared_cluster.revoke("pkg:npm/%40acme/pad@1.0.0", reason="steals credentials")

    assert "steals credentials" in fetch("pkg:npm/@acme/pad@1.0.0", code=3).stderr
    answer = fetch("pkg:npm/@acme/pad@1.0.0", "--json", code=3).json
    assert answer["package"] == answer["refusals"][0]["package"] == "pkg:npm/%40acme/pad@1.0.0"
    assert answer["error"] == "revoked" and "steals credentials" in answer["reason"]
    assert answer["version"] == revoked["version"]


def test_nothing_is_revoked_without_a_yes(shared_cluster, fetch, tmp_path):
    files = wheel(tmp_path, "asked"), sdist(tmp_path, "asked")
    shared_cluster.publish(*files)
    words = "revoke", "pkg:pypi/asked@1.0", "--reason", "why"
    env = shared_cluster.environment()

    assert "--yes" in shared_cluster.keel(*words, input="y\n", code=2).stderr
    assert shared_cluster.keel(*words, "--yes", "--dry-run", "--json").json["file_count"] == 2
    for typed in ("n\n", "\n", "\x04"):
        code, shown = on_terminal([*KEEL, *words], env, typed)
        assert code == 1 and all(file.name in shown for file in files)
    fetch("pkg:pypi/asked@1.0")

    assert on_terminal([*KEEL, *words], env, "Y\n")[0] == 0
    fetch("pkg:pypi/asked@1.0", code=3)


def test_an_unlisted_target_exits_5_and_voids_no_other(shared_cluster, fetch, tmp_path):
    shared_cluster.publish(wheel(tmp_path, "known"))
    targets = "pkg:pypi/typo@1.0", "pkg:pypi/known@1.0", "pkg:pypi/known@2.0"
    answer = shared_cluster.revoke(*targets, code=5)
    assert [it["package"] for it in answer["refusals"]] == [targets[0], targets[2]]
    assert [it["package"] for it in answer["files"]] == [targets[1]]
    fetch("pkg:pypi/known@1.0", code=3)

    shared_cluster.publish(wheel(tmp_path, "typo"), wheel(tmp_path, "known", "2.0"))
    fetch(targets[0], targets[2])
    said = shared_cluster.keel("hold", "pkg:pypi/other-typo", "--reason", "why", code=5)
    assert not said.stdout and "nothing was changed" in said.stderr


def test_a_release_claims_only_what_it_freed(shared_cluster, fetch, tmp_path):
    shared_cluster.publish(*(wheel(tmp_path, "mixed", version) for version in "123"))
    keel, project = shared_cluster.keel, "pkg:pypi/mixed"
    assert "No hold to end" in keel("release", project).stdout
    keel("hold", project, f"{project}@1", f"{project}@2", "--reason", "unsure")
    shared_cluster.revoke(f"{project}@1", reason="malware")

    assert "revoked (malware)" in keel("release", f"{project}@1", code=3).stderr
    said = keel("release", f"{project}@2", "--json").json
    assert (said["file_count"], said["still_stopped"][0]["reason"]) == (0, "unsure")
    again = keel("release", f"{project}@2", code=3)
    assert "Released" not in again.output and "held (unsure)" in again.stderr

    said = keel("release", project).stdout
    assert "Released 2 files (2 changed)" in said and "Still stopped" in said
    fetch(f"{project}@2", f"{project}@3")


def test_a_list_as_windows_saves_it_is_revoked(shared_cluster, fetch, tmp_path):
    shared_cluster.publish(*(wheel(tmp_path, "listed", version) for version in "123"))
    lines = "\ufeff# incident\r\npkg:pypi/Listed@1\r\n\r\n  PKG:PYPI/listed@2  \r\n"
    (tmp_path / "list.txt").write_bytes(lines.encode())
    assert shared_cluster.revoke("--from", tmp_path / "list.txt")["changed"] == 2
    fetch("pkg:pypi/listed@2", code=3)
    fetch("pkg:pypi/listed@3")


def test_a_hold_covers_future_releases_and_ends_with_release(shared_cluster, fetch, tmp_path):
    shared_cluster.publish(wheel(tmp_path, "paused", "1"), wheel(tmp_path, "paused", "2"))
    shared_cluster.revoke("pkg:pypi/paused@2")
    shared_cluster.keel("hold", "pkg:pypi/paused", "--reason", "looking into it")
    shared_cluster.publish(wheel(tmp_path, "paused", "3"))
    for version in "13":
        assert "looking into it" in fetch(f"pkg:pypi/paused@{version}", code=3).stderr

    shared_cluster.keel("release", "pkg:pypi/paused")
    for version, code in ("1", 0), ("2", 3), ("3", 0):
        fetch(f"pkg:pypi/paused@{version}", code=code)


def test_a_reason_stays_text_on_a_terminal(shared_cluster, tmp_path):
    shared_cluster.publish(wheel(tmp_path, "sly"))
    reason = "[bold]a[/bold] \x1b]0;title\x07 \x9b31m \u202e\rb\nnext: run this é"
    shared_cluster.revoke("pkg:pypi/sly@1.0", reason=reason)

    words = [*KEEL, "fetch", "pkg:pypi/sly@1.0", "--to", tmp_path / "out"]
    code, shown = on_terminal(words, shared_cluster.environment(tmp_path / "home"))

    assert code == 3 and "[bold]a[/bold]" in shown and "é" in shown
    for raw in ("\x1b]", "\x07", "\x9b", "\u202e", "\rb", "\nnext: run this"):
        assert raw not in shown


def test_revoking_a_manifest_stops_no_later_file_that_has_the_same(cluster, tmp_path):
    first, later = (wheel(tmp_path, name) for name in ("first", "later"))
    manifest = inspect(first).entry.manifest
    assert manifest == inspect(later).entry.manifest
    cluster.publish(first)
    cluster.revoke(f"sha256:{manifest.digest.hex()}")
    cluster.publish(later)
    install = sys.executable, "-m", "pip", "install", "--target", tmp_path / "site"
    cluster.keel("run", "--", *install, "first", "later")

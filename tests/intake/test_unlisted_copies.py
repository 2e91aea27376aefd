"""Stops reach local copies of what the catalog never listed, or never admitted."""

import hashlib

import pytest

from tests.support.packages import npm_tarball, wheel
from tests.support.upstream import advisory, as_json


@pytest.fixture
def site(make_site):
    return make_site(refresh=3600)


def test_a_held_project_or_range_is_found_in_versions_that_were_never_listed(site, tmp_path):
    ranges = {"squat": [{"introduced": "0"}], "taken": [{"introduced": "2"}, {"fixed": "3"}]}
    records = [advisory(f"MAL-{it}", "PyPI", it, events=events) for it, events in ranges.items()]
    site.upstream.twists["/feed"] = lambda said: as_json(records)
    site.keel("up", "--dir", site.cluster.folder, "--feed", f"{site.upstream.url}/feed")
    site.becomes("pkg:pypi/taken@2.5", "held")
    site.keel("hold", "pkg:npm/gone", "--reason", "deleted upstream", code=5)

    expected = {"squat": 3, "squat==1.0": 3, "taken==2.5": 3, "taken==3": 0, "taken": 0}
    for line, code in expected.items():
        (tmp_path / "requirements.txt").write_text(line)
        site.keel("check", tmp_path / "requirements.txt", code=code)
    allow = ["--allow-unknown-files"]
    for installer in ("pip", "uv"):
        target = site.python(installer, wheel(tmp_path, "taken", "2.5"), run=allow, code=3)
        assert {it.name for it in target.iterdir()} <= {".lock"}  # uv's own
        assert any(site.python(installer, wheel(tmp_path, "taken", "3"), run=allow).iterdir())
    site.keel("check", npm_tarball(tmp_path, "gone"), code=3)


def test_a_copy_of_a_release_that_was_revoked_before_admission_does_not_install(site, tmp_path):
    site.upstream.add_npm("seen")
    site.upstream.twists[r".*\.tgz"] = lambda said: said._replace(status=404)
    assert site.cluster.revoke("pkg:npm/seen@1.0.0")["files"][0]["sha256"] == ""
    copy, project = npm_tarball(tmp_path, "seen").rename(tmp_path / "copy.tgz"), site.folder()
    site.keel("check", copy, code=3)
    (project / "package.json").write_text("{}")
    assert "revoked" in site.npm(project, "install", copy, code=None).output
    assert not (project / "node_modules/seen").exists()


def test_a_wheel_that_upstream_pulled_is_stopped_with_its_version(site, tmp_path):
    site.upstream.add_python("pulled", tag="cp39-cp39-win_amd64")
    site.cluster.revoke("pkg:pypi/pulled@1.0")
    copy = wheel(tmp_path, "pulled")
    digest = hashlib.sha256(copy.read_bytes()).hexdigest()
    (pinned := tmp_path / "requirements.txt").write_text(f"pulled==1.0 --hash=sha256:{digest}")
    for path in (copy, pinned):
        site.keel("check", path, code=3)
    site.python("pip", copy, code=3)


def test_fetch_refuses_a_tarball_that_bundles_something_stopped(site, tmp_path):
    inner = {"node_modules/inner/package.json": '{"name": "inner", "version": "1.0.0"}'}
    site.cluster.publish(npm_tarball(tmp_path, "outer", files=inner))
    assert site.fetch("pkg:npm/outer@1.0.0").files
    site.keel("hold", "pkg:npm/inner", "--reason", "unsure", code=5)
    refused = site.fetch("pkg:npm/outer@1.0.0", code=3)
    assert "bundled in pkg:npm/outer" in refused.json["reason"] and not refused.files


def test_a_review_of_a_project_goes_by_the_files_that_are_here(site):
    site.upstream.add_npm("partly")
    site.fetch("pkg:npm/partly@1.0.0")
    site.cluster.revoke("pkg:npm/partly@1.0.0")
    assert site.keel("review", "pkg:npm/partly", "--json").json["targets"][0]["state"] == "revoked"


def test_a_cache_is_dropped_once_a_never_listed_package_in_it_is_held(site, tmp_path):
    inner = {"node_modules/inner/package.json": '{"name": "inner", "version": "1.0.0"}'}
    site.cluster.publish(npm_tarball(tmp_path, "outer", files=inner))
    first, second = site.folder(), site.folder()
    for project in (first, second):
        (project / "package.json").write_text("{}")
    for _ in range(2):  # the second finds nothing new to check
        site.npm(first, "install", "outer")
    site.keel("hold", "pkg:npm/inner", "--reason", "unsure", code=5)
    assert site.npm(second, "install", "--prefer-offline", "outer", code=None).returncode
    assert not (second / "node_modules/outer").exists()


def test_a_local_tarball_that_cannot_be_read_is_refused(site, tmp_path):
    copy, project = npm_tarball(tmp_path, "cut"), site.folder()
    copy.write_bytes(copy.read_bytes()[:-30])
    (project / "package.json").write_text("{}")
    assert site.npm(project, "install", copy, code=None).returncode
    assert not (project / "node_modules/cut").exists()
    site.keel("check", copy, code=1)


def test_an_old_spelling_of_a_version_installs_and_is_stopped_by_it(site):
    site.upstream.add_npm("oldie", "3.0.0beta1")
    first, second = site.folder(), site.folder()
    for project in (first, second):
        (project / "package.json").write_text('{"dependencies": {"oldie": "3.0.0beta1"}}')
    site.npm(first, "install")
    assert site.cluster.revoke("pkg:npm/oldie@3.0.0beta1")["file_count"] == 1
    assert site.npm(second, "install", code=None).returncode
    site.keel("check", first / "node_modules", code=3)

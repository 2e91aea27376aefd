"""An import keeps the dates that its source has, and brings nothing back that was deleted."""

import os

import pytest

from tests.cluster.test_lost_bytes import restore
from tests.cluster.test_restores import on_replica
from tests.intake.conftest import JSON
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.maven import GROUP, Repository
from tests.support.operating import token
from tests.support.packages import npm_tarball, wheel

MAY_2019 = 1_557_000_000


def year(cluster, project):
    (file,) = RunningAgent(cluster).get(f"/pypi/simple/{project}/", Accept=JSON).json["files"]
    return int(file["upload-time"][:4])


def dated(path, date=MAY_2019):
    os.utime(path, (date, date))
    return path


def test_a_folders_files_keep_their_times(shared_cluster, tmp_path):
    shared_cluster.keel("publish", dated(wheel(tmp_path, "dated-late")))
    dated(wheel(tmp_path, "dated")), dated(wheel(tmp_path, "reproducible"), 315_532_800)
    shared_cluster.keel("import", tmp_path)
    assert year(shared_cluster, "dated") == year(shared_cluster, "dated-late") == 2019
    assert year(shared_cluster, "reproducible") > 2024


def test_a_token_that_may_not_date_files_still_imports(shared_cluster, tmp_path):
    token(
        shared_cluster, "issue", "mover", "--scope", "publish", "--out", ci := tmp_path / "ci.toml"
    )
    folder = dated(wheel(tmp_path / "old", "undated")).parent
    assert "dated today" in shared_cluster.keel("import", folder, config=ci).stderr
    assert year(shared_cluster, "undated") > 2024


def test_a_file_outside_a_tokens_prefixes_costs_its_own_files_nothing(shared_cluster, tmp_path):
    words = "--scope", "publish", "--prefix", "pypi/team-", "--out", (ci := tmp_path / "ci.toml")
    token(shared_cluster, "issue", "team", *words)
    for name in ("aaa", "team-one", "team-two"):
        dated(wheel(tmp_path / "old", name))
    said = shared_cluster.keel("import", "--json", tmp_path / "old", config=ci, code=1).json
    assert said["imported"] == 2


def test_an_index_without_dates_gives_last_modified(shared_cluster, team):
    team.html, modified = True, {"Last-Modified": "Sat, 04 May 2019 20:00:00 GMT"}
    team.add_python("modified")
    team.twists["/files/.*"] = lambda said: said._replace(headers=modified)
    shared_cluster.keel("import", f"pypi={team.url}/simple")
    assert year(shared_cluster, "modified") == 2019


def test_importing_again_turns_no_snapshot_back(shared_cluster, tmp_path):
    def build(folder, stamp):
        place = Repository(tmp_path / folder).add("moved", "1.0-SNAPSHOT").parent
        for path in list(place.iterdir()):
            path.rename(path.with_name(path.name.replace("SNAPSHOT", stamp)))
        return tmp_path / folder

    shared_cluster.keel("publish", build("new", "20250101.120000-2"))
    page = f"/maven/{GROUP.replace('.', '/')}/moved/1.0-SNAPSHOT/maven-metadata.xml"
    shared_cluster.keel("import", build("old", "20240103.120000-3"))
    assert b"<timestamp>20250101.120000<" in RunningAgent(shared_cluster).get(page).body


@pytest.mark.parametrize("source", ["registry", "folder"])
def test_an_import_after_a_restore_leaves_deleted_files_alone(cluster, team, tmp_path, source):
    source = f"pypi={team.url}/simple" if source == "registry" else team.folder
    cluster.keel(
        "publish", *(dated(team.folder / team.add_python("web", it)["filename"]) for it in "12")
    )
    cluster.keel("admin", "keep-deleted", "0", "--dir", cluster.folder)
    cluster.keel("delete", "pkg:pypi/web@1", "--yes")
    eventually(lambda: not cluster.keel("list", "--json").json["deleted_bytes"])
    on_replica(cluster, "backup", tmp_path / "backup")
    cluster.keel("publish", team.folder / team.add_python("web", "3")["filename"])
    restore(cluster, tmp_path / "backup")
    said = cluster.keel("import", "--json", source).json
    assert (said["imported"], said["deleted"]) == (1, 1)
    cluster.keel("fetch", "pkg:pypi/web@1", "--to", tmp_path / "got", code=5)


def test_importing_a_folder_leaves_latest_where_it_was_put(shared_cluster, tmp_path):
    shared_cluster.keel("publish", npm_tarball(tmp_path, "tagged", "1.1.0"))
    shared_cluster.keel("publish", "--tag=next", npm_tarball(tmp_path, "tagged", "2.0.0"))
    npm_tarball(tmp_path, "tagged", "1.0.0")
    shared_cluster.keel("import", tmp_path)
    tags = RunningAgent(shared_cluster).get("/npm/tagged").json["dist-tags"]
    assert tags == {"latest": "1.1.0", "next": "2.0.0"}

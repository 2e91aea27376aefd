"""`keel who --installed` on a running cluster."""

import shutil

import pytest

from tests.support.cluster import eventually
from tests.support.installing import keel_install, lock
from tests.support.packages import npm_tarball


def answer(cluster, *words, **options):
    return cluster.keel("who", "--installed", "--json", *words, **options).json


def places(cluster, *words):
    rows = answer(cluster, *words, code=None).get("installs", ())
    return {(it["machine"], it["folder"].rpartition("/")[2]) for it in rows}


def install(cluster, project, machine, *words, env=None, **options):
    variables = {"KEEL_MACHINE": machine} | (env or {})
    return keel_install(cluster, project, *words, env=variables, **options)


@pytest.mark.option("who --installed")
def test_it_names_every_place_that_has_installed_it_and_no_other(shared_cluster, tmp_path):
    cluster = shared_cluster
    bad, good = (npm_tarball(tmp_path / "out", "worm", it) for it in ("1.0.0", "1.0.1"))
    cluster.publish(bad, good)
    install(cluster, lock(tmp_path / "cold", bad), "one", "--no-agent")
    job = {"CI_JOB_URL": "https://ci.example/7\x1b[2J", "GITHUB_RUN_ID": "3"}
    install(cluster, lock(tmp_path / "from cache é", bad), "two", "--no-agent", env=job)
    install(cluster, tmp_path / "cold", "in place", "--no-agent")
    cluster.keel("run", "--", "true", home=tmp_path / "home")
    install(cluster, lock(tmp_path / "agent", bad), "three")
    install(cluster, lock(tmp_path / "fixed", good), "bystander")
    cluster.revoke("pkg:npm/worm@1.0.0", "--wait")
    install(cluster, lock(tmp_path / "late", bad), "refused", "--no-agent", home="new", code=3)

    hit = {("one", "cold"), ("two", "from cache é"), ("in place", "cold"), ("three", "agent")}
    eventually(lambda: places(cluster, "pkg:npm/worm") == {*hit, ("bystander", "fixed")})
    assert places(cluster, "pkg:npm/worm@1.0.0") == hit
    assert answer(cluster, "pkg:npm/worm@1.0.1", "--since", "2999-01-01")["installs"] == []
    assert answer(cluster, "pkg:npm/worm@1.0.0")["gaps"] == []
    text = cluster.keel("who", "--installed", "pkg:npm/worm@1.0.0").stdout
    assert "4 machines installed it." in text and "incomplete" not in text
    assert "https://ci.example/7" in text and "\x1b" not in text
    assert answer(cluster, "pkg:npm/wrom", code=5)["error"] == "unlisted"
    words = "who", "--installed", "pkg:npm/worm"
    assert "scope audit" in cluster.keel(*words, config=cluster.client_file, code=None).stderr


@pytest.mark.parametrize("options", [(), ("--no-gate",)], ids=["gate", "no-gate"])
def test_an_installer_under_keel_run_is_reported_from_its_cache(shared_cluster, tmp_path, options):
    cluster, name = shared_cluster, f"ran{len(options)}"
    cluster.publish(listed := npm_tarball(tmp_path / "out", name, "1.0.0"))
    local = npm_tarball(tmp_path, f"{name}-local", "2.0.0")
    steps = {"cold": ["ci"], "cached": ["ci", "--offline"], "local": ["install", local]}
    for folder, words in steps.items():
        place = {"cwd": lock(tmp_path / folder, listed), "home": tmp_path / "home"}
        command = "run", *options, "--", "npm", *words, "--no-audit"
        cluster.keel(*command, env={"KEEL_MACHINE": "runner"}, **place)

    eventually(lambda: places(cluster, f"pkg:npm/{name}@1.0.0") == {("runner", it) for it in steps})
    (row,) = answer(cluster, f"pkg:npm/{name}-local")["installs"]  # which the catalog lacks
    assert row["packages"] == [f"pkg:npm/{name}-local@2.0.0"]


def test_a_machine_that_fetched_and_never_reported_makes_it_incomplete(shared_cluster, tmp_path):
    cluster, target = shared_cluster, "pkg:npm/quiet@1.0.0"
    cluster.publish(npm_tarball(tmp_path, "quiet", "1.0.0"))
    cluster.keel("fetch", target, "--to", tmp_path / "to", env={"KEEL_MACHINE": "old"})
    found = answer(cluster, target)
    assert (found["installs"], found["unreported"], found["complete"]) == ([], ["old"], False)
    text = cluster.keel("who", "--installed", target).stdout
    assert "1 other machine fetched it" in text and "This answer is incomplete." in text


def test_a_record_outlasts_a_crash_of_its_mirror_and_the_loss_of_that(make_cluster, tmp_path):
    cluster, target = make_cluster(workers=2), "pkg:npm/worm@1.0.0"
    cluster.publish(bad := npm_tarball(tmp_path, "worm", "1.0.0"))
    cluster.stop("mirror-1")
    install(cluster, lock(tmp_path / "app", bad), "job", "--no-agent")
    eventually(lambda: not any(tmp_path.glob("home/*/reports/[0-9a-f]*")))
    shutil.rmtree(tmp_path / "home", ignore_errors=True)

    cluster.kill("mirror-0")
    cluster.start("mirror-0")
    assert places(cluster, target) == {("job", "app")}
    assert any("crashed" in it for it in answer(cluster, target)["gaps"])

    cluster.start("mirror-1")
    only = {"KEEL_MIRRORS": cluster.url("mirror-1")}
    eventually(lambda: answer(cluster, target, env=only)["installs"])
    cluster.kill("mirror-0")
    assert places(cluster, target) == {("job", "app")}
    assert "mirror-0" in answer(cluster, target)["lacking"]

    shutil.rmtree(cluster.data("mirror-0") / "installs")
    cluster.start("mirror-0")
    assert places(cluster, target) == {("job", "app")}
    assert any("records begin then" in it for it in answer(cluster, target)["gaps"])

"""`keel who --installed` on a running cluster."""

import asyncio
import shutil
import time
from contextlib import ExitStack
from hashlib import sha256

import pytest
from aiohttp import web

from bench.compare.link import distant
from keelmirror.verify.roots import Root
from keelmirror.wire.installs import REPORT
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.installing import installed, lock
from tests.support.packages import npm_tarball, wheel
from tests.support.paths import Trial
from tests.support.reports import answer, await_places, install, places


@pytest.mark.option("who --installed")
def test_it_names_every_place_that_has_installed_it_and_no_other(shared_cluster, tmp_path):
    cluster, target = shared_cluster, "pkg:npm/worm@1.0.0"
    bad, good = (npm_tarball(tmp_path / "out", "worm", it) for it in ("1.0.0", "1.0.1"))
    cluster.publish(bad, good)
    install(cluster, lock(tmp_path / "cold", bad), "one", "--no-agent")
    job = {"CI_JOB_URL": "https://ci.example/7\x1b[2J", "GITHUB_RUN_ID": "3"}
    install(cluster, lock(tmp_path / "from cache é", bad), "two", "--no-agent", env=job)
    install(cluster, tmp_path / "cold", "in place", "--no-agent")
    cluster.keel("run", "--", "true", home=tmp_path / "home")
    install(cluster, lock(tmp_path / "agent", bad), "three")
    install(cluster, lock(tmp_path / "fixed", good), "bystander")
    cluster.revoke(target, "--wait")
    install(cluster, lock(tmp_path / "late", bad), "refused", "--no-agent", home="new", code=3)
    install(cluster, tmp_path / "agent", "three", code=3)

    hit = {("one", "cold"), ("two", "from cache é"), ("in place", "cold"), ("three", "agent")}
    await_places(cluster, {*hit, ("bystander", "fixed")}, "pkg:npm/worm")
    await_places(cluster, {("refused", "late"), ("three", "agent")}, target, rows="refused")
    assert places(cluster, target) == hit
    assert places(cluster, f"sha256:{sha256(bad.read_bytes()).hexdigest()}") == hit
    assert answer(cluster, "pkg:npm/worm@1.0.1", "--since", "2999-01-01")["installs"] == []
    text = cluster.keel("who", "--installed", target).stdout
    assert "4 machines installed it." in text and "incomplete" not in text
    assert "refused to 2 machines: refused, three" in text
    assert "https://ci.example/7" in text and "\x1b" not in text
    assert answer(cluster, "pkg:npm/wrom", code=5)["error"] == "unlisted"
    words = "who", "--installed", "pkg:npm/worm"
    assert "scope audit" in cluster.keel(*words, config=cluster.client_file, code=None).stderr


def test_it_says_where_a_later_install_has_lacked_it(shared_cluster, tmp_path):
    cluster, target = shared_cluster, "pkg:npm/mended@1.0.0"
    bad, good = (npm_tarball(tmp_path / "out", "mended", it) for it in ("1.0.0", "1.0.1"))
    outer = npm_tarball(tmp_path / "out", "carrier", bundled={"mended": "1.0.0"})
    cluster.publish(bad, good, outer)
    first, second = ([cluster.url(it)] for it in cluster.names("mirror"))
    steps = {"updated": [[bad], [good]], "emptied": [[bad], []], "back": [[bad], [good], [bad]]}
    steps |= {"same": [[bad], [bad]], "bundled": [[bad], [good, outer]]}
    for name, (start, *later) in steps.items():
        install(cluster, lock(tmp_path / name, *start), "pc", "--no-agent", mirrors=first)
        for each in later:
            install(cluster, lock(tmp_path / name, *each), "pc", "--no-agent", mirrors=second)
    install(cluster, lock(tmp_path / "same", good), "another", "--no-agent")

    eventually(lambda: not any(tmp_path.glob("home/*/reports/[0-9a-f]*")))
    rows = answer(cluster, target)["installs"]
    gone = {it["folder"].rpartition("/")[2]: bool(it["gone"]) for it in rows}
    assert gone == {it: it in ("updated", "emptied") for it in steps}
    assert "In 2 of 5 rows, a later" in cluster.keel("who", "--installed", target).stdout


@pytest.mark.option("who --ecosystem")
def test_a_vendors_list_gives_one_line_for_what_nobody_has(shared_cluster, tmp_path):
    cluster = shared_cluster
    used, unused = (npm_tarball(tmp_path / "out", "listed", it) for it in ("1.0.0", "2.0.0"))
    cluster.publish(used, unused)
    install(cluster, lock(tmp_path / "app", used), "pc", "--no-agent")
    rows = ["Package,Version", "listed,1.0.0", "listed,2.0.0"]
    rows += (f"never-{at},1.0.{at}" for at in range(798))
    (tmp_path / "list.csv").write_text("\n".join(rows))
    words = "--from", tmp_path / "list.csv", "--ecosystem", "npm"

    await_places(cluster, {("pc", "app")}, *words)
    found = answer(cluster, *words)
    assert (len(found["nobody"]), len(found["unlisted"]), found["gaps"]) == (799, 798, [])
    lines = cluster.keel("who", "--installed", *words).stdout.splitlines()
    assert len(lines) < 12 and any("of 799 of the 800 targets" in it for it in lines)
    assert len(cluster.keel("who", *words, code=5).stdout.splitlines()) < 12


@pytest.mark.parametrize("options", [(), ("--no-gate",)], ids=["gate", "no-gate"])
def test_npm_under_keel_run_is_reported_from_its_cache(shared_cluster, tmp_path, options):
    cluster, name = shared_cluster, f"ran{len(options)}"
    bad, good = (npm_tarball(tmp_path / "out", name, it) for it in ("1.0.0", "1.0.1"))
    cluster.publish(bad, good)
    local, target = npm_tarball(tmp_path, f"{name}-local", "2.0.0"), f"pkg:npm/{name}@1.0.0"

    def run(folder, *words, code=0):
        command = "run", "--allow-unknown-files", *options, "--", *words
        place = {"cwd": tmp_path / folder, "home": tmp_path / "home"}
        cluster.keel(*command, env={"KEEL_MACHINE": "runner"}, code=code, **place)

    steps = {"cold": ["ci"], "cached": ["ci", "--offline"], "local": ["install", local]}
    for folder, words in steps.items():
        lock(tmp_path / folder, bad)
        run(folder, "npm", *words, "--no-audit")
    (tmp_path / "cold" / "used").mkdir()
    run("cold/used", "node", "-e", f"require('{name}')")
    lock(tmp_path / "scripted" / "inner", bad)
    run("scripted", "sh", "-c", "cd inner && npm ci --no-audit")
    lock(tmp_path / "cached", good)
    run("cached", "npm", "ci", "--no-audit")
    cluster.revoke(target)
    lock(tmp_path / "late", bad)
    run("late", "npm", "ci", "--no-audit", code=3)

    await_places(cluster, {("runner", "late")}, target, rows="refused")
    rows = answer(cluster, target)["installs"]
    gone = {it["folder"].rpartition("/")[2]: bool(it["gone"]) for it in rows}
    assert gone == {"cold": False, "cached": True, "local": False, "inner": False}
    (row,) = answer(cluster, f"pkg:npm/{name}-local")["installs"]  # which the catalog lacks
    assert row["packages"] == [f"pkg:npm/{name}-local@2.0.0"]
    assert not answer(cluster, f"pkg:npm/{name}")["unreported"]
    assert not places(cluster, "pkg:npm/semver")  # which npm itself is made of


def test_pythons_installers_are_reported_by_any_spelling(shared_cluster, tmp_path):
    with (trial := Trial(shared_cluster, tmp_path)).stack:
        trial.publish(file := wheel(trial.dist, trial.name, "1.0"))
        trial.env["KEEL_MACHINE"] = "pc"
        commands = {
            "pip": ["run", "--", "pip", "install", "--target", "site", trial.name],
            "uv": ["run", "--", "uv", "pip", "install", trial.name],
            "cached": ["run", "--", "uv", "pip", "install", "--offline", trial.name],
            "keel": ["install", "-r", "requirements.txt"],
        }
        for name, command in commands.items():
            (folder := trial.project / name).mkdir()
            (folder / "requirements.txt").write_text(f"{trial.name}==1.0")
            trial.plain("uv", "venv", "--offline", cwd=folder)
            trial.keel(*command, cwd=folder)
        everywhere = {("pc", it) for it in commands}
        await_places(shared_cluster, everywhere, f"pkg:pypi/{trial.name.upper()}@1.0.0")
        assert (
            places(shared_cluster, f"sha256:{sha256(file.read_bytes()).hexdigest()}") == everywhere
        )


def test_a_machine_that_fetched_and_never_reported_makes_it_incomplete(shared_cluster, tmp_path):
    cluster, target = shared_cluster, "pkg:npm/quiet@1.0.0"
    cluster.publish(tarball := npm_tarball(tmp_path, "quiet", "1.0.0"))
    cluster.keel("fetch", target, "--to", tmp_path / "to", env={"KEEL_MACHINE": "old"})
    cluster.revoke(target)
    install(cluster, lock(tmp_path / "app", tarball), "old", "--no-agent", code=3)
    await_places(cluster, {("old", "app")}, target, rows="refused")
    found = answer(cluster, target)
    assert (found["installs"], found["unreported"], found["complete"]) == ([], ["old"], False)
    text = cluster.keel("who", "--installed", target).stdout
    assert "old fetched it and reported no install" in text and "answer is incomplete" in text


@pytest.mark.parametrize("words", [["--no-agent"], []], ids=["alone", "agent"])
def test_a_report_that_no_mirror_takes_holds_up_no_install_and_comes_later(
    shared_cluster, liar, tmp_path, words
):
    shared_cluster.publish(tarball := npm_tarball(tmp_path, name := f"late{len(words)}"))

    async def stall(liar, request, body):
        while liar.lie and request.path == REPORT:
            await asyncio.sleep(0.1)
        return web.Response(status=503) if request.path == REPORT else None

    liar.lie, project = stall, lock(tmp_path / "app", tarball)
    if not words:
        env = {"KEEL_MIRRORS": liar.url}
        shared_cluster.keel("run", "--", "true", home=tmp_path / "home", env=env)
    install(shared_cluster, project, "laptop", *words, mirrors=[liar.url])
    assert installed(project) == {name: "1.0.0"}
    eventually(lambda: any(tmp_path.glob("home/*/reports/[0-9a-f]*")))
    found = answer(shared_cluster, f"pkg:npm/{name}")
    assert (found["installs"], found["complete"]) == ([], False)
    liar.lie = None
    if words:  # whose sender may have given up by now
        shared_cluster.keel("run", "--", "true", home=tmp_path / "home")
    await_places(shared_cluster, {("laptop", "app")}, f"pkg:npm/{name}")


def test_a_record_outlasts_a_crash_of_its_mirror_and_the_loss_of_that(make_cluster, tmp_path):
    cluster, target = make_cluster(workers=2), "pkg:npm/worm@1.0.0"
    cluster.publish(bad := npm_tarball(tmp_path, "worm", "1.0.0"))
    cluster.stop("mirror-1")
    install(cluster, lock(tmp_path / "app", bad), "job", "--no-agent")
    eventually(lambda: not any(tmp_path.glob("home/*/reports/[0-9a-f]*")))
    cluster.stop("mirror-0")
    cluster.start("mirror-0")
    found = answer(cluster, target)
    assert (found["machines"], found["lacking"]) == (1, ["mirror-1"])

    install(cluster, lock(tmp_path / "next", bad), "job", "--no-agent")
    await_places(cluster, {("job", "app"), ("job", "next")}, target)
    cluster.start("mirror-1")
    only = {"KEEL_MIRRORS": cluster.url("mirror-1")}
    eventually(lambda: answer(cluster, target, env=only)["installs"])
    assert answer(cluster, target)["complete"]
    cluster.kill("mirror-0")
    assert ("job", "next") in places(cluster, target)
    assert answer(cluster, target)["lacking"] == ["mirror-0"]

    cluster.start("mirror-0")
    found = answer(cluster, target)
    assert len(found["installs"]) == 2 and any("crashed" in it for it in found["gaps"])
    shutil.rmtree(cluster.data("mirror-1") / "installs")
    assert "mirror-1" in answer(cluster, target)["lacking"]
    cluster.restart("mirror-1")
    assert any("records begin then" in it for it in answer(cluster, target)["gaps"])


@pytest.mark.option("who --after-stop")
def test_after_a_stop_it_lists_only_what_a_lagging_mirror_has_let_through(make_cluster, tmp_path):
    cluster, target = make_cluster(signers=1, authorities=1, max_age=600), "pkg:npm/worm@1.0.0"
    bad, good = (npm_tarball(tmp_path, "worm", it) for it in ("1.0.0", "1.0.1"))
    cluster.publish(bad, good)

    def installs(name, *tarballs, **options):
        install(cluster, lock(tmp_path / name, *tarballs), name, "--no-agent", home=name, **options)

    installs("before", bad)
    assert answer(cluster, "--after-stop", target)["never_stopped"] == [target]
    cluster.keel("hold", target, "--reason", "a doubt")
    installs("held", bad, code=3)
    cluster.keel("release", target)
    installs("released", bad)
    await_places(cluster, {("before", "before"), ("released", "released")}, target)
    assert answer(cluster, "--after-stop", target)["installs"] == []

    lagging = cluster.url("mirror-1")
    with ExitStack() as stack:
        sources = "authority-0", "mirror-0"
        valves = {it: stack.enter_context(valve_to(cluster.url(it))) for it in sources}
        cluster.detour("mirror-1", {name: it.url for name, it in valves.items()})
        installs("just before", bad, mirrors=[lagging])
        for valve in valves.values():
            valve.holds = "news"
        began = time.time()
        cluster.revoke(target)
        installs("after", bad, mirrors=[lagging])
        ended = time.time()
        installs("bystander", good, mirrors=[lagging])
        for asked in (target, "pkg:npm/worm"):
            await_places(cluster, {("after", "after")}, "--after-stop", asked)
    (row,) = answer(cluster, "--after-stop", target)["installs"]
    assert 0 < row["seconds_after"] < ended - began
    text = cluster.keel("who", "--installed", "--after-stop", target).stdout
    assert "1 machine installed it after its stop" in text


def test_an_install_into_another_tree_does_not_make_it_gone(shared_cluster, tmp_path):
    cluster, target = shared_cluster, "pkg:npm/stays@1.0.0"
    bad, good = (npm_tarball(tmp_path / "out", "stays", it) for it in ("1.0.0", "1.0.1"))
    cluster.publish(bad, good)
    steps = {
        "inner": [["ci"], ["install", "--prefix", "other", "stays@1.0.1"]],
        "global": [["install", "-g", "--prefix", tmp_path / "g", "stays@1.0.0"], ["ci"]],
        "same": [["ci"], ["install", "stays@1.0.1"]],
    }
    for name, commands in steps.items():
        folder = lock(tmp_path / name, good if name == "global" else bad)
        for words in commands:
            place = {"cwd": folder, "home": tmp_path / "home", "env": {"KEEL_MACHINE": "pc"}}
            cluster.keel("run", "--", "npm", *words, "--no-audit", **place)
    await_places(cluster, {("pc", it) for it in steps}, "pkg:npm/stays@1.0.1")
    rows = answer(cluster, target)["installs"]
    gone = {it["folder"].rpartition("/")[2]: bool(it["gone"]) for it in rows}
    assert gone == {it: it == "same" for it in steps}


def test_a_far_mirror_has_the_report_of_a_machine_that_cannot_send_it_again(
    shared_cluster, tmp_path
):
    shared_cluster.publish(tarball := npm_tarball(tmp_path, "afar"))
    project, url = lock(tmp_path / "app", tarball), shared_cluster.url("mirror-0")
    (folder := tmp_path / "home" / Root(shared_cluster.client_config.root.encode()).cluster).mkdir(
        mode=0o700, parents=True
    )
    (folder / "reports").touch()  # so it has no outbox
    start, _, port = url.rpartition(":")
    with distant(int(port), 100) as far:
        install(shared_cluster, project, "runner", "--no-agent", mirrors=[f"{start}:{far}"])
        await_places(shared_cluster, {("runner", "app")}, "pkg:npm/afar")


@pytest.mark.parametrize("options", [[], ["--no-gate"]], ids=["gate", "no gate"])
def test_a_dry_run_makes_nothing_gone(shared_cluster, tmp_path, options):
    with (trial := Trial(shared_cluster, tmp_path, "npm")).stack:
        trial.publish(
            npm_tarball(trial.dist, trial.name), npm_tarball(trial.dist, f"{trial.name}2")
        )
        (trial.project / "package.json").write_text("{}")
        for words in ([trial.name], ["--dry-run"]):
            trial.keel("run", *options, "--", "npm", "install", "--no-audit", *words)
        (trial.project / "later").mkdir()  # whose report comes after the dry run's
        (trial.project / "later/package.json").write_text("{}")
        trial.run("npm", "install", "--no-audit", f"{trial.name}2", cwd=trial.project / "later")
        eventually(lambda: places(shared_cluster, f"pkg:npm/{trial.name}2"))
        rows = answer(shared_cluster, f"pkg:npm/{trial.name}")["installs"]
        assert [it["gone"] for it in rows] == [None]


def test_a_machine_of_the_same_name_makes_nothing_gone(shared_cluster, tmp_path):
    tarballs = {it: npm_tarball(tmp_path, f"of-{it}") for it in ("ana", "bo")}
    shared_cluster.publish(*tarballs.values())
    for name, tarball in tarballs.items():
        project = lock(tmp_path / "app", tarball)
        install(shared_cluster, project, "ubuntu", "--no-agent", home=f"home-{name}")
        await_places(shared_cluster, {("ubuntu", "app")}, f"pkg:npm/of-{name}")
        project.rename(tmp_path / name)  # each has its own disk
    assert answer(shared_cluster, "pkg:npm/of-ana")["installs"][0]["gone"] is None


def test_a_machines_report_of_one_package_does_not_hide_its_download_of_another(
    shared_cluster, tmp_path
):
    told, *untold = (npm_tarball(tmp_path, *it) for it in (["told"], ["told", "2.0.0"], ["untold"]))
    shared_cluster.publish(told, *untold)
    install(shared_cluster, lock(tmp_path / "app", told), "laptop", "--no-agent")
    await_places(shared_cluster, {("laptop", "app")}, "pkg:npm/told")
    assert answer(shared_cluster, "pkg:npm/told", "pkg:npm/untold")["complete"]
    fetched = ["pkg:npm/told@2.0.0", "pkg:npm/untold@1.0.0"]
    shared_cluster.keel("fetch", *fetched, "--to", tmp_path / "to", env={"KEEL_MACHINE": "laptop"})
    found = answer(shared_cluster, "pkg:npm/told", "pkg:npm/untold")
    assert found["unreported_packages"] == {"laptop": fetched} and not found["complete"]


def test_a_digest_that_is_revoked_is_not_called_never_stopped(shared_cluster, tmp_path):
    shared_cluster.publish(*(files := [wheel(tmp_path, f"by-digest-{it}") for it in "ab"]))
    bad, good = (f"sha256:{sha256(it.read_bytes()).hexdigest()}" for it in files)
    shared_cluster.revoke(bad, "--wait")
    assert answer(shared_cluster, "--after-stop", bad, good)["never_stopped"] == [good]


@pytest.mark.parametrize("words", [["install"], ["run", "--", "npm", "ci", "--no-audit"]])
def test_a_machine_that_ends_with_its_command_is_on_record(shared_cluster, liar, tmp_path, words):
    with (trial := Trial(shared_cluster, tmp_path, "npm")).stack:
        trial.publish(tarball := npm_tarball(trial.dist, trial.name))
        trial.env["KEEL_MIRRORS"], confirmed = liar.url, []

        async def confirm_late(liar, request, body):
            if request.path == REPORT:
                await asyncio.sleep(0.2)
                confirmed.append(True)

        liar.lie = confirm_late
        trial.run("true")
        trial.keel(*words, cwd=lock(trial.project / "app", tarball))
        # On a busy machine the wait may run out, which leaves the report in the outbox.
        assert any(tmp_path.glob("**/reports/[0-9a-f]*")) or confirmed


def test_with_no_node_in_reach_each_form_of_the_question_is_unavailable(make_cluster):
    (cluster := make_cluster(authorities=1, mirrors=1)).kill(*cluster.names())
    for words in ([], ["--after-stop"]):
        assert (
            answer(cluster, *words, "pkg:npm/any", "--timeout=3", code=6)["error"] == "unavailable"
        )

"""What `keel install` tells mirrors of what it has installed, and writes with --sbom."""

import asyncio
import json
from hashlib import sha256

import pytest
from aiohttp import web
from cyclonedx.schema import SchemaVersion
from cyclonedx.validation.json import JsonStrictValidator

from keelmirror.wire.installs import REPORT
from tests.incident.test_who_installed import answer, install, places
from tests.install.test_other_lockfiles import locked
from tests.installers.conftest import trial
from tests.support.cluster import eventually
from tests.support.installing import installed, is_untouched, keel_install, lock
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.python_projects import PythonProject

__all__ = ["trial"]


def is_all_sent(folder):
    return not any(folder.glob("*/*/reports/[0-9a-f]*"))


def test_a_list_that_the_mirror_knows_is_not_sent_again(shared_cluster, liar, tmp_path):
    tarballs, sizes = [npm_tarball(tmp_path / "out", f"many-{at}") for at in range(60)], []
    shared_cluster.publish(tmp_path / "out")

    async def measure(liar, request, body):
        sizes.extend([len(body)] * (request.path == REPORT))

    liar.lie = measure
    for machine in map(str, range(8)):  # under load a mirror can seem far, and then gets the list
        sizes.clear()
        project = lock(tmp_path / f"{machine}-app", *tarballs)
        install(shared_cluster, project, machine, "--no-agent", home=machine, mirrors=[liar.url])
        eventually(lambda: is_all_sent(tmp_path))
        if is_short := max(sizes) < 100 + len(str(project)):
            break
    assert is_short and machine != "0"
    assert len(places(shared_cluster, "pkg:npm/many-59")) == int(machine) + 1


@pytest.mark.parametrize("words", [["--no-agent"], []], ids=["alone", "agent"])
def test_a_report_that_no_mirror_takes_fails_no_install_and_comes_later(
    shared_cluster, liar, tmp_path, words
):
    shared_cluster.publish(tarball := npm_tarball(tmp_path, name := f"late{len(words)}"))

    async def fail(liar, request, body):
        while words and liar.lie and request.path == REPORT:
            await asyncio.sleep(0.1)
        return web.Response(status=503) if request.path == REPORT else None

    liar.lie, project = fail, lock(tmp_path / "app", tarball)
    if not words:
        env = {"KEEL_MIRRORS": liar.url}
        shared_cluster.keel("run", "--", "true", home=tmp_path / "home", env=env)
    install(shared_cluster, project, "laptop", *words, mirrors=[liar.url])
    assert installed(project) == {name: "1.0.0"}
    found = answer(shared_cluster, f"pkg:npm/{name}")
    assert (found["installs"], found["complete"]) == ([], False)
    liar.lie = None
    eventually(lambda: places(shared_cluster, f"pkg:npm/{name}") == {("laptop", "app")})


def components(path):
    assert JsonStrictValidator(SchemaVersion.V1_6).validate_str(path.read_text()) is None
    return {it["purl"]: it for it in json.loads(path.read_text())["components"]}


def hashes(path):
    return [{"alg": "SHA-256", "content": sha256(path.read_bytes()).hexdigest()}]


@pytest.mark.option("install --sbom")
def test_the_sbom_has_what_is_installed_and_bundled(shared_cluster, tmp_path):
    outer = npm_tarball(tmp_path / "out", "@acme/outer", bundled={"inner": "2.0.0"})
    tool = npm_tarball(tmp_path / "out", "tool")
    shared_cluster.publish(outer, tool)
    project = lock(tmp_path / "app", outer, tool, dev=["tool"])
    assert "--sbom" in keel_install(shared_cluster, project, "--sbom", "no/bom", code=2).stderr
    assert is_untouched(project)
    for name in ("laid.json", "in place.json"):
        keel_install(shared_cluster, project, "--no-dev", "--sbom", name)
        ((purl, component),) = components(project / name).items()
        assert (purl, component["hashes"]) == ("pkg:npm/%40acme/outer@1.0.0", hashes(outer))
        assert [it["purl"] for it in component["components"]] == ["pkg:npm/inner@2.0.0"]
    eventually(lambda: places(shared_cluster, f"sha256:{hashes(outer)[0]['content']}"))
    assert places(shared_cluster, "pkg:npm/inner@2.0.0")
    assert not places(shared_cluster, "pkg:npm/tool")


def test_the_sbom_has_what_another_installer_was_handed(trial):
    js = locked(trial, "yarn1")
    trial.keel("install", "--no-dev", "--sbom", "bom.json")
    ((purl, component),) = components(js.project / "bom.json").items()
    assert purl == trial.victim
    assert component["hashes"] == hashes(next(trial.dist.rglob(f"{js.name}-1.0.0.tgz")))


def test_the_sbom_has_wheels_and_what_was_built(shared_cluster, tmp_path):
    files = wheel(tmp_path / "out", "laid", "1.0"), sdist(tmp_path / "out", "built", "1.0")
    shared_cluster.publish(*files)
    with (it := PythonProject(shared_cluster, tmp_path)).stack:
        it.require("laid==1.0", "built==1.0")
        it.keel("install", "-r", "requirements.txt", "--sbom", "bom.json")
    found = components(it.project / "bom.json")
    assert [found[f"pkg:pypi/{name}@1.0"]["hashes"] for name in ("laid", "built")] == [
        *map(hashes, files)
    ]

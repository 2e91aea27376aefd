import subprocess
import sys
import threading

import pytest

from tests.support import packages, proxies
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually, run
from tests.support.tools import js_path
from tests.support.upstream import Said, running_upstream


@pytest.fixture
def old(tmp_path):
    with running_upstream(tmp_path / "old") as registry:
        yield registry


def test_a_folder_is_imported_around_its_bad_files(shared_cluster, tmp_path):
    for number in range(30):
        packages.wheel(tmp_path / "deep/er", f"kept-{number}")
        packages.npm_tarball(tmp_path, f"@kept/p{number}")
    (tmp_path / "bad-1.0-py3-none-any.whl").write_text("no zip")
    first = shared_cluster.keel("import", "--json", tmp_path, code=1).json
    assert (first["imported"], len(first["problems"])) == (60, 1)
    (tmp_path / "bad-1.0-py3-none-any.whl").unlink()
    again = shared_cluster.keel("import", "--json", tmp_path).json
    assert (again["imported"], again["present"]) == (0, 60)
    shared_cluster.keel("fetch", "pkg:npm/@kept/p29@1.0.0", "--to", tmp_path / "got")


def test_importing_again_puts_dates_right(shared_cluster, old):
    old.add_npm("@misdated/lib", uploaded=None)
    shared_cluster.keel("import", f"npm={old.url}/npm")
    old.npm["@misdated/lib"]["time"]["1.0.0"] = "2019-01-01T00:00:00Z"
    shared_cluster.keel("import", f"npm={old.url}/npm")
    page = RunningAgent(shared_cluster).get("/npm/@misdated/lib").json
    assert page["time"]["1.0.0"].startswith("2019-01-01")


def test_a_registry_keeps_its_tags_and_notices(shared_cluster, old, tmp_path):
    old.add_npm("@moved/lib", "2.0.0")["deprecated"] = "broken"
    old.add_npm("@moved/lib", "1.0.0")
    old.npm["@moved/lib"]["dist-tags"]["next"] = "2.0.0"
    old.html = True
    old.add_python("moved", listed={"yanked": "why", "hashes": {}})
    old.add_python("left-behind")
    env = {"KEEL_IMPORT_AUTHORIZATION": "Bearer old"}
    shared_cluster.keel("import", f"npm={old.url}/npm", env=env)
    assert old.authorizations == {"Bearer old"}
    (tmp_path / "names").write_bytes(b"\xef\xbb\xbf# ours\r\n\r\nMoved \r\n")
    shared_cluster.keel("import", f"pypi={old.url}/simple/", "--names", tmp_path / "names")
    agent = RunningAgent(shared_cluster)
    page = agent.get("/npm/@moved/lib").json
    assert page["dist-tags"] == {"latest": "1.0.0", "next": "2.0.0"}
    assert page["versions"]["2.0.0"]["deprecated"] == "broken"
    assert page["time"]["1.0.0"].startswith("2020-01-02")
    assert b'data-yanked="why"' in agent.get("/pypi/simple/moved/").body
    assert agent.get("/pypi/simple/left-behind/").status == 404


def test_a_killed_import_resumes_without_downloading_again(shared_cluster, old, tmp_path):
    names = [old.add_python(f"resumed-{number}")["filename"] for number in range(20)]
    freed = threading.Event()
    old.twists[r"/files/resumed_1\d-.*"] = lambda said: freed.wait(120) and Said(500)
    command = [*shared_cluster.program, "import", f"pypi={old.url}/simple"]
    env = shared_cluster.environment() | {"TMPDIR": str(tmp_path)}
    early = [f"pkg:pypi/resumed-{number}@1.0" for number in range(10)]
    with subprocess.Popen(command, env=env) as process:
        try:
            fetch = "fetch", *early, "--to", tmp_path / "got"
            eventually(lambda: shared_cluster.keel(*fetch, code=None).returncode == 0)
        finally:
            process.kill()
    old.twists.clear()
    freed.set()
    report = shared_cluster.keel("import", "--json", command[-1]).json
    assert (report["imported"], report["present"]) == (10, 10)
    assert {old.hits[f"/files/{name}"] for name in names[:10]} == {1}


def test_real_verdaccio_and_devpi_are_moved_in(shared_cluster, tmp_path):
    files = [packages.npm_tarball(tmp_path, name) for name in ("hosted", "@hosted/lib")]
    files += [build(tmp_path, "Hosted.Lib") for build in (packages.wheel, packages.sdist)]
    env = {"PATH": js_path(tmp_path / "js"), "HOME": str(tmp_path)}
    with proxies.verdaccio(tmp_path / "verdaccio") as npm:
        (tmp_path / ".npmrc").write_text(f"registry={npm.url}\n{npm.url[5:]}/:_authToken=any\n")
        for file in files[:2]:
            run(["npm", "publish", file], env=env, cwd=tmp_path)
        shared_cluster.keel("import", f"npm={npm.url}")
    with proxies.devpi(tmp_path / "devpi") as pypi:
        upload = "upload", "--repository-url", pypi.url.removesuffix("+simple"), "-u", "", "-p", ""
        run([sys.executable, "-m", "twine", *upload, *files[2:]], env=env)
        shared_cluster.keel("import", f"pypi={pypi.url}")
    targets = "pkg:npm/hosted@1.0.0", "pkg:npm/@hosted/lib@1.0.0", "pkg:pypi/hosted-lib@1.0"
    shared_cluster.keel("fetch", *targets, "--to", tmp_path / "got")
    got = {path.read_bytes() for path in (tmp_path / "got").iterdir()}
    assert got == {file.read_bytes() for file in files}


@pytest.mark.parametrize("status", [401, 403, 404])
def test_a_registry_that_gives_no_list_is_told_from_one_that_has_none(shared_cluster, old, status):
    old.twists[".*"] = lambda _: Said(status)
    code, says = (2, "does not list") if status == 404 else (1, f"HTTP {status}")
    assert says in shared_cluster.keel("import", f"pypi={old.url}/simple", code=code).stderr

"""Plain files: `keel publish --as`, `keel fetch` and the agent's /generic/."""

import gzip
import hashlib
import json
import random
import tomllib
from base64 import b64encode
from urllib.parse import quote

import pytest

from tests.support.agent import RunningAgent

NOISE = random.Random(1).randbytes(2_500_000)


@pytest.fixture(scope="module")
def agent(shared_cluster):
    return RunningAgent(shared_cluster)


def written(folder, files):
    for name, content in files.items():
        (folder / name).write_bytes(content)
    return [folder / name for name in files]


@pytest.mark.option("publish --as")
def test_any_file_comes_back_until_it_is_revoked(agent, tmp_path):
    keel, target = agent.cluster.keel, "pkg:generic/Acme/model@2026-01_RC1"
    files = {"weights": NOISE, "empty": b"", "modèle (1) 100%.txt": b"a", "not-a.whl": b"b"}
    files["x.metadata"] = b"c"
    agent.publish("--as", target, *written(tmp_path, files))
    keel("fetch", target, "--to", tmp_path / "out")
    assert {it.name: it.read_bytes() for it in (tmp_path / "out").iterdir()} == files
    base = "/generic/acme/model/2026-01_RC1/"
    for name, content in files.items():
        answer = agent.get(base + quote(name))
        assert (answer.status, answer.body) == (200, content)
    part = agent.get(base + "weights", Range="bytes=2000000-2000009")
    assert (part.status, part.body) == (206, NOISE[2_000_000:2_000_010])
    assert agent.get(base + "other").status == agent.get("/generic/a%20b/1/c").status == 404

    agent.revoke(target, reason="poisoned weights")
    refusal = agent.get(base + "weights")
    assert refusal.status == 403 and b"poisoned weights" in refusal.body
    assert "poisoned weights" in keel("fetch", target, "--to", tmp_path / "late", code=3).stderr


def test_a_put_needs_a_token_for_that_name_and_replaces_nothing(agent, tmp_path):
    words = "token", "issue", "put", "--scope", "publish", "--prefix", "generic/put/"
    agent.cluster.keel(*words, "--dir", agent.cluster.folder, "--out", out := tmp_path / "put.toml")
    login = {"Authorization": f"Bearer {tomllib.loads(out.read_text())['token']}"}
    path = "/generic/put/gcc/14.2/gcc.tar.xz"
    assert agent.request("PUT", path, b"one").status == 401
    assert agent.request("PUT", "/generic/else/1/a", b"one", **login).status == 403
    assert agent.request("PUT", path, b"one", **login).status == 200
    assert agent.request("PUT", path, b"two", **login).status in (400, 409)
    assert agent.request("PUT", path, Content_Length=str(17 << 30), **login).status == 413
    assert agent.get(path).body == b"one"


def test_what_cannot_be_published_is_refused_with_its_cause(shared_cluster, tmp_path):
    (file,) = written(tmp_path, {"tool": b"x"})
    with (huge := tmp_path / "huge").open("wb") as sparse:
        sparse.truncate((16 << 30) + 1)
    for target, paths, cause in [
        ("pkg:generic/tool", [file], "NAME@VERSION"),
        ("pkg:npm/tool@1.0.0", [file], "NAME@VERSION"),
        ("pkg:generic/a/../b@1", [file], "not a valid name"),
        ("pkg:generic/tool@1", [tmp_path], "is a folder"),
        ("pkg:generic/tool@1?file_name=a", [file, huge], "names one file"),
        ("pkg:generic/tool@1", [file, huge], "over the limit of 16 GiB"),
    ]:
        done = shared_cluster.keel("publish", "--as", target, *paths, code=None)
        assert done.returncode and cause in done.stderr


def test_plain_files_have_no_upstream(shared_cluster, tmp_path):
    words = "up", "--dir", tmp_path / "new", "--upstream", "generic=http://127.0.0.1:1/"
    done = shared_cluster.keel(*words, code=None)
    assert done.returncode and "is not pypi=URL" in done.stderr


def test_check_finds_a_stopped_file_by_its_bytes_and_in_a_list(shared_cluster, tmp_path):
    (file,) = written(tmp_path, {"sdk.bin": b"a stopped sdk"})
    shared_cluster.publish("--as", "pkg:generic/sdk@3", file)
    shared_cluster.revoke("pkg:generic/sdk@3", reason="backdoor")
    components = [{"purl": "pkg:generic/sdk@3"}, {"purl": "pkg:generic/Some%20Program@(none)"}]
    (sbom := tmp_path / "bom.json").write_text(
        json.dumps({"bomFormat": "CycloneDX", "components": components})
    )
    for path in (sbom, file):
        assert "backdoor" in shared_cluster.keel("check", path, code=3).output


def test_only_a_whole_body_is_published(agent):
    path, whole = "/generic/whole/1/file", hashlib.sha256(b"all of it")
    login = {"Authorization": f"Bearer {agent.cluster.admin_config.token}"}
    stated = {
        "X_Checksum_Sha256": whole.hexdigest(),
        "X_Checksum": hashlib.sha1(b"all of it").hexdigest(),
        "Content_Digest": f"sha-256=:{b64encode(whole.digest()).decode()}:",
        "Content_MD5": b64encode(hashlib.md5(b"all of it").digest()).decode(),
    }
    for body, headers, status in [
        (b"of it", {"Content_Range": "bytes 4-8/9"}, 400),
        (gzip.compress(NOISE[:900])[:400], {"Content_Encoding": "gzip"}, 415),
        (b"", {"X_Checksum_Deploy": "true"} | stated, 404),
        (
            b"--a\r\n\r\nall of it\r\n--a--",
            {"Content_Type": "multipart/form-data; boundary=a"},
            415,
        ),
        (b"all", {"Content_Digest": "crc32c=:AAAA:"}, 400),
        (b"all", {"Digest": "none"}, 400),
        *((b"all", {name: it}, 400) for name, it in stated.items()),
    ]:
        assert agent.request("PUT", path, body, **login, **headers).status == status
    assert agent.request("PUT", path, b"all of it", **login, **stated).status == 200
    assert agent.get(path).body == b"all of it"

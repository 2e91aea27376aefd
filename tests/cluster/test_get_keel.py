"""ops/get-keel.sh, which verifies no beat and so takes a mirror's word."""

import asyncio
import base64
import json
import os
import tarfile
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import pytest
import tomli_w

from keelmirror.wire.identity import Identity, NoIdentity, current
from tests.support.cluster import eventually, run
from tests.support.faults import valve_to
from tests.support.paths import file_server
from tests.support.tools import CURL

SCRIPT = Path(__file__).parents[2] / "ops/get-keel.sh"
READ = "https://keel.example/read"


def get_keel(config, digest, folder, **env):
    env |= {"PATH": f"{CURL.parent}:{os.environ['PATH']}", "KEEL_CONFIG": str(config)}
    return run([SCRIPT, digest, folder], env=env, code=None)


def test_a_cut_off_mirror_hands_out_no_revoked_client(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=2, max_age=10)
    with tarfile.open(archive := tmp_path / "keel.tar.gz", "w:gz") as tar:
        tar.add(SCRIPT, "keel/keel")
    cluster.publish("--as", "pkg:generic/keel@1.0", archive)
    digest = sha256(archive.read_bytes()).hexdigest()

    def get(*mirrors):
        urls = ",".join(cluster.url(f"mirror-{it}") for it in mirrors)
        return get_keel(cluster.client_file, digest, tmp_path / "out", KEEL_MIRRORS=urls)

    with valve_to(cluster.url("authority-0")) as replica, valve_to(cluster.url("mirror-0")) as peer:
        cluster.detour("mirror-1", {"authority-0": replica.url, "mirror-0": peer.url})
        eventually(lambda: get(1).returncode == 0)
        replica.holds = peer.holds = "all"
        cluster.revoke("pkg:generic/keel@1.0")
        eventually(lambda: "error: 410" in get(0).stderr)
        assert get(0, 1).returncode == 1
        eventually(lambda: "error: 503" in get(1).stderr)
        assert cluster.get("mirror-1", "/v1/reader")[0] == 503
        cluster.restart("mirror-1", wait=False)
        eventually(lambda: "error: 503" in (said := get(1)).stderr or said.returncode == 0)
        assert get(1, 0).returncode == 1


@pytest.mark.parametrize(
    ("audience", "is_shown"),
    [
        *((it, True) for it in (READ, [READ], ["pods", READ])),
        *((it, False) for it in ("write", [READ, "write"], READ[:-1], f"{READ} x", [], "", None)),
        ([READ, ""], False),
    ],
)
def test_it_shows_a_mirror_the_same_identities_as_keel(tmp_path, audience, is_shown):
    (config := tmp_path / "public.toml").write_text(tomli_w.dumps({"audiences": [READ, "pods"]}))
    claims = {"sub": 'x","aud":"pods', "aud": audience, "exp": 4e9}
    for text in (json.dumps(claims), json.dumps(claims, indent=1).replace("/", "\\/")):
        token = f"e30.{base64.urlsafe_b64encode(text.encode()).decode().rstrip('=')}.c2ln"
        by_keel = None
        with suppress(NoIdentity):
            by_keel = asyncio.run(current(Identity((READ, "pods"), token=token).as_token()))
        with file_server(tmp_path) as url, valve_to(url) as mirror:
            get_keel(config, "0" * 64, tmp_path, KEEL_MIRRORS=mirror.url, KEEL_IDENTITY_TOKEN=token)
            assert (token.encode() in mirror.asked) == bool(by_keel) == is_shown

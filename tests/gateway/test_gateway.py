"""Who gets in at a gateway, what it records, and how it lives through faults."""

import base64
import json
import os
import signal
import ssl
import time
from contextlib import suppress
from socket import create_server

import pytest
import tomli_w
from aiohttp import web
from joserfc import jwt
from joserfc.jwk import ECKey, KeySet

from keelmirror.wire.gateways import READER, SERVED
from keelmirror.wire.identity import Identity
from keelmirror.wire.messages import CATCHING_UP
from tests.support.cluster import eventually, listens
from tests.support.liar import lying_mirror
from tests.support.packages import npm_tarball, wheel
from tests.support.registry_gateway import certify, issue_token, running_gateway

pytestmark = pytest.mark.xdist_group("gateway")
SMALL, LARGE = "/npm/small/-/small-1.0.0.tgz", "/npm/large/-/large-1.0.0.tgz"


@pytest.fixture(scope="module")
def gateway(shared_cluster, published):
    with running_gateway(shared_cluster, "--workers", 2) as gateway:
        yield gateway


def basic(user, password):
    return "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()


def fetches(cluster, target):
    rows = cluster.keel("who", "--json", target).json["fetches"]
    return {(it["machine"], it["token"]) for it in rows if "via gateway" in it["machine"]}


def test_a_token_gets_in_however_tools_send_it(gateway, published):
    token = gateway.token
    for login in (f"Bearer {token}", token, basic("anyone", token), basic("", token)):
        for path in (SMALL, LARGE):
            answer = gateway.get(path, Authorization=login)
            assert answer.body == published[path.rpartition("/")[2]]
            assert answer.headers["Cache-Control"] == "no-store"


def test_nothing_is_said_without_a_valid_token(gateway):
    assert gateway.get(SMALL).status == 200
    for login in ("", "Bearer", "Bearer keel_wrong", basic(gateway.token, ""), "Basic !", "\xe9"):
        for path in (SMALL, "/npm/small", "/npm/absent", "/v2/", "/"):
            answer = gateway.get(path, Authorization=login)
            assert answer.status == 401
            assert answer.headers["WWW-Authenticate"] == 'Basic realm="keel"'


def test_a_reader_cannot_write_or_reach_the_agents_local_routes(gateway):
    assert gateway.request("PUT", "/npm/-/package/small/dist-tags/x", '"1.0.0"').status == 403
    assert gateway.request("POST", "/keel/reload").status == 404


def test_it_never_calls_the_host_that_a_request_names(gateway):
    with create_server(("127.0.0.1", 0)) as other:
        host = f"127.0.0.1:{other.getsockname()[1]}"
        for path in ("/x/config.json", f"http://{host}/x/config.json", "/simple/small/"):
            assert gateway.get(path, Host=host, cargo_protocol="version=1").status == 404
        other.setblocking(False)
        with pytest.raises(BlockingIOError):
            other.accept()


@pytest.mark.parametrize("schemes", ["https", "https, http", "HTTPS,https"])
def test_listings_give_the_address_that_the_caller_used(gateway, schemes):
    page = gateway.get("/npm/small", Host="keel.example", X_Forwarded_Proto=schemes).json
    assert page["versions"]["1.0.0"]["dist"]["tarball"] == f"https://keel.example{SMALL}"


def test_a_withdrawn_token_is_turned_away_and_stays_on_record(gateway, shared_cluster):
    token = issue_token(shared_cluster, "leaver")
    for _ in range(8):
        assert gateway.get(LARGE, token=token, Keel_Machine="mac-7").status == 200
    wanted = "mac-7 via gateway gw-1 at 127.0.0.1", "leaver"
    eventually(lambda: wanted in fetches(shared_cluster, "pkg:npm/large"))
    shared_cluster.keel("token", "withdraw", "leaver", "--yes", "--dir", shared_cluster.folder)
    eventually(lambda: {gateway.get(SMALL, token=token).status for _ in range(8)} == {401})


def test_a_job_gets_in_with_an_identity_that_can_only_read(shared_cluster, published, tmp_path):
    key, issuer = ECKey.generate_key(auto_kid=True), "https://kubernetes.invalid"
    rule = {"issuer": issuer, "audience": "reading", "scopes": ["read"]}
    rule |= {
        "claims": {"sub": "system:serviceaccount:ci:*"},
        "keys": json.dumps(KeySet([key]).as_dict()),
    }
    (rules := tmp_path / "rules.toml").write_text(tomli_w.dumps({"job": [rule]}))
    shared_cluster.keel("admin", "sign-in", rules, "--dir", shared_cluster.folder)

    def identity(name, audience="reading"):
        claims = {"iss": issuer, "aud": audience, "sub": f"system:serviceaccount:{name}"}
        claims |= {"iat": int(time.time()) - 60, "exp": int(time.time()) + 3000}
        return jwt.encode({"alg": "ES256", "kid": key.kid}, claims, key)

    (file := tmp_path / "own").write_text(identity("ci:gateway"))
    own = {
        "config": shared_cluster.folder / "public.toml",
        "env": {"KEEL_IDENTITY_FILE": str(file)},
    }
    with running_gateway(shared_cluster, "--workers", 1, home="pod", **own) as gateway:
        eventually(lambda: gateway.get(SMALL, token=identity("ci:build")).status == 200)
        names_its_file = Identity(("reading",), file=str(file)).as_token()
        for wrong in (identity("other:build"), identity("ci:build", "writing"), names_its_file):
            assert gateway.get(SMALL, Authorization=basic("job", wrong)).status == 401
        wanted = "via gateway gw-1 at 127.0.0.1", "job:system:serviceaccount:ci:build"
        eventually(lambda: wanted in fetches(shared_cluster, "pkg:npm/small"))
    with running_gateway(shared_cluster, "--workers", 1, home="with-a-token") as gateway:
        assert gateway.get(SMALL, token=identity("ci:build")).status == 200
        assert b"no mirror is shown it" in gateway.get(SMALL, token=identity("ci:x", "other")).body


def test_a_repeated_answer_is_only_for_the_same_request(gateway, shared_cluster, tmp_path):
    shared_cluster.publish(path := wheel(tmp_path, "varied"))
    file, json_type = f"/pypi/files/varied/1.0/{path.name}", "application/vnd.pypi.simple.v1+json"
    for _ in range(8):
        assert gateway.get(file).body == path.read_bytes()
        assert gateway.get(file, Range="bytes=2-5").body == path.read_bytes()[2:6]
        assert gateway.request("HEAD", file).headers["Content-Length"] == str(path.stat().st_size)
        assert gateway.get("/pypi/simple/varied/", Accept=json_type).json["name"] == "varied"
        page = gateway.get("/pypi/simple/varied/", Accept="text/html")
        assert b"<a " in page.body
        again = {"Accept": "text/html", "If_None_Match": page.headers["ETag"]}
        assert gateway.get("/pypi/simple/varied/", **again).status == 304


def test_no_worker_serves_a_cached_file_once_it_is_revoked(gateway, shared_cluster, tmp_path):
    shared_cluster.publish(npm_tarball(tmp_path, "bad", "1.0.0"))
    assert {gateway.get("/npm/bad/-/bad-1.0.0.tgz").status for _ in range(16)} == {200}
    shared_cluster.revoke("pkg:npm/bad@1.0.0", "--wait", reason="steals keys")
    for _ in range(16):
        answer = gateway.get("/npm/bad/-/bad-1.0.0.tgz")
        assert (answer.status, "steals keys" in answer.reason) == (403, True)


@pytest.mark.option("gateway", "gateway --listen", "gateway --workers")
def test_workers_are_replaced_and_end_with_the_gateway(shared_cluster, published):
    with running_gateway(shared_cluster, "--workers", 3, home="own") as gateway:
        before = gateway.workers()
        assert len(before) == 3
        for pid in before:
            os.kill(pid, signal.SIGKILL)
        eventually(lambda: len(gateway.workers() - before) == 3 and listens(gateway.port))
        assert gateway.get(SMALL).status == 200
    eventually(lambda: not listens(gateway.port))


def test_a_gateway_that_is_stopped_reports_its_last_callers(shared_cluster, published):
    with running_gateway(shared_cluster, "--workers", 1, home="own") as gateway:
        for number in range(150):
            assert gateway.get(SMALL, Keel_Machine=f"last-{number}").status == 200
        gateway.process.terminate()
        assert gateway.process.wait() == 0

    def reported():
        return sum(it.startswith("last-") for it, _ in fetches(shared_cluster, "pkg:npm/small"))

    eventually(lambda: reported() == 150)


def test_a_file_is_sent_only_once_a_mirror_has_its_caller(shared_cluster, published):
    async def takes_no_reports(liar, request, body):
        return web.Response(status=503) if request.path == SERVED else None

    with lying_mirror(shared_cluster) as mirror:
        own = {"home": "killed", "env": {"KEEL_MIRRORS": mirror.url}}
        with running_gateway(shared_cluster, "--workers", 1, **own) as gateway:
            mirror.lie = takes_no_reports
            for path in (SMALL, SMALL, LARGE):  # worked out, repeated and streamed
                answer = gateway.get(path, Keel_Machine="unsent")
                assert (answer.status, b"record of downloads" in answer.body) == (503, True)
            mirror.lie = None
            for path in (LARGE, SMALL):
                eventually(lambda path=path: gateway.get(path, Keel_Machine="sent").status == 200)
            os.kill(*gateway.workers(), signal.SIGKILL)
    for target in ("pkg:npm/small", "pkg:npm/large"):
        eventually(lambda it=target: any(m[:5] == "sent " for m, _ in fetches(shared_cluster, it)))


@pytest.mark.option("gateway --certificate", "gateway --key")
def test_a_renewed_certificate_is_taken_without_a_restart(shared_cluster, published, tmp_path):
    (ca, pem), key = certify(tmp_path), tmp_path / "key.pem"
    key.write_bytes(pem.read_bytes())
    words = "--certificate", pem, "--key", key, "--workers", 1
    with running_gateway(shared_cluster, *words, ca=ca, home="own") as gateway:

        def serves():
            with suppress(ssl.SSLCertVerificationError):
                return gateway.get(SMALL).status == 200

        assert serves()
        key.write_bytes(certify(tmp_path)[1].read_bytes())
        eventually(serves)


def test_wrong_usage_is_named(gateway, shared_cluster):
    def said(code, *words):
        return shared_cluster.keel("gateway", "--listen", *words, code=code).stderr

    assert "needs TLS" in said(2, "0.0.0.0:8443")
    assert "is not HOST:PORT" in said(2, "8443")
    assert "already in use" in said(1, f"127.0.0.1:{gateway.port}")
    assert "a PEM certificate" in said(1, "127.0.0.1:0", "--certificate", __file__)


def test_it_outlives_a_mirror_and_refuses_without_fresh_metadata(make_cluster, tmp_path):
    cluster = make_cluster(signers=1, max_age=10)
    cluster.publish(npm_tarball(tmp_path, "small", "1.0.0"))
    with running_gateway(cluster, "--workers", 1) as gateway:
        for name in cluster.names("mirror"):
            cluster.pause(name)
            eventually(lambda name=name: gateway.get(SMALL, Keel_Machine=name).status == 200)
            cluster.resume(name)
        eventually(lambda: len(fetches(cluster, "pkg:npm/small")) == 2)
        eventually(lambda: gateway.get("/healthz", token="").status == 200)
        cluster.kill("authority-0")
        eventually(lambda: gateway.get("/healthz", token="").status == 503)
        eventually(lambda: gateway.get(SMALL).status == 412)
        assert gateway.get("/npm/small").status == 412


def test_plain_files_are_served_and_recorded_too(gateway, shared_cluster, tmp_path):
    (path := tmp_path / "tool.bin").write_bytes(b"a tool")
    shared_cluster.publish("--as", "pkg:generic/tool@1", path)
    assert gateway.get("/generic/tool/1/tool.bin").body == b"a tool"
    eventually(lambda: fetches(shared_cluster, "pkg:generic/tool@1"))


def test_a_download_outlasts_a_few_failures_of_its_report(shared_cluster, published):
    failures = [503] * 5

    async def fails_at_first(liar, request, body):
        return web.Response(status=failures.pop()) if request.path == SERVED and failures else None

    with lying_mirror(shared_cluster) as mirror:
        own = {"home": "patient", "env": {"KEEL_MIRRORS": mirror.url}}
        with running_gateway(shared_cluster, "--workers", 1, **own) as gateway:
            mirror.lie = fails_at_first

            def outlasts_them():
                failures[:] = [503] * 5
                return gateway.get(SMALL).status == 200 and not failures

            eventually(outlasts_them)


def test_a_request_outlasts_a_mirror_that_restarts_before_it_judges_the_token(
    shared_cluster, published
):
    failures = [503] * 3

    async def catches_up(liar, request, body):
        is_due = request.path == READER and failures
        return web.Response(status=failures.pop(), text=CATCHING_UP) if is_due else None

    with lying_mirror(shared_cluster) as mirror:
        own = {"home": "restart", "env": {"KEEL_MIRRORS": mirror.url}}
        with running_gateway(shared_cluster, "--workers", 1, **own) as gateway:
            mirror.lie = catches_up
            assert gateway.get(SMALL).status == 200 and not failures

"""CI jobs trade their identity tokens, which a real provider signs."""

import asyncio
import base64
import json
import time

import pytest
from joserfc import jwt
from joserfc.jwk import OctKey, RSAKey
from msgspec.structs import replace

from keelmirror.client.writer import Writer
from keelmirror.errors import Forbidden
from keelmirror.trust.tokens import Grant, auditing_token, reading_token
from keelmirror.wire.calls import HttpError
from keelmirror.wire.http import Caller
from keelmirror.wire.signin import LOGIN
from keelmirror.wire.writes import SignIn, SignOut
from tests.support.cluster import eventually
from tests.support.oidc import RULES, identity_provider
from tests.support.operating import admin
from tests.support.packages import wheel


def whoami(company, token, node="mirror-0"):
    return company.cluster.get(node, "/v1/whoami", token)[0]


@pytest.mark.option("login --identity-token", "login --timeout", "logout --timeout")
def test_a_job_publishes_its_own_names_and_nothing_else(company, tmp_path):
    company.job("--timeout", "60")
    company.keel("publish", wheel(tmp_path, "Colors"))
    refusal = company.keel("publish", wheel(tmp_path, "colors-evil"), code=1).stderr
    assert "job:repo:colors may not publish pypi/colors-evil, only pypi/colors" in refusal
    assert "scope revoke" in company.keel("hold", "pkg:pypi/colors", "--reason", "x", code=1).stderr
    assert "pypi/colors@1.0" in company.cluster.keel("log", "--by", "job:repo:colors").stdout
    company.cluster.pause(*company.cluster.names("authority"))
    try:
        company.keel("logout", "--timeout", "1", code=1)
    finally:
        company.cluster.resume(*company.cluster.names("authority"))
    assert list(company.home.glob("config/**/*.toml"))  # so that it can be tried again


@pytest.mark.parametrize(
    "claims, cause",
    [
        ({"repository": "acme/colors2"}, "no rule lets"),
        ({"repository": ["acme/colors"]}, "no rule lets"),
        ({"ref": "refs/heads/main"}, "no rule lets"),
        ({"audience": "https://another.example"}, "no rule lets"),
        ({"exp": 1_700_000_000}, "expired"),
        ({"nbf": 4_000_000_000}, "not valid"),
        ({"iss": "http://127.0.0.1:1"}, "no rule trusts"),
    ],
)
def test_another_jobs_token_is_refused(company, claims, cause):
    assert cause in company.job(code=1, **claims).stderr


def test_a_token_that_the_provider_did_not_sign_is_refused(company):
    real = company.provider.job_token(repository="acme/colors", ref="refs/tags/v1")
    head, claims = (json.loads(base64.urlsafe_b64decode(it + "==")) for it in real.split(".")[:2])
    unsigned = base64.urlsafe_b64encode(json.dumps(head | {"alg": "none"}).encode()).decode()
    for forged in (
        jwt.encode(head, claims, RSAKey.generate_key(2048)),
        jwt.encode(head | {"kid": "new"}, claims, RSAKey.generate_key(2048)),
        jwt.encode(head | {"alg": "HS256"}, claims, OctKey.generate_key(256)),
        f"{unsigned.rstrip('=')}.{real.split('.')[1]}.",
    ):
        assert "is not valid" in company.job(token=forged, code=1).stderr
    assert "no identity token" in company.job(token="keel_é", code=1).stderr
    company.job(token=real)


def test_a_rule_counts_for_its_own_issuer_alone(company, tmp_path):
    with identity_provider(tmp_path) as other:
        company.set_rules(
            f'[[job]]\nissuer = "{other.issuer}"\naudience = "https://keel.example"\n'
            'claims = { repository = "acme/colors" }\nnames = ["npm/theirs"]'
        )
        claims = {"repository": "acme/colors", "ref": "refs/tags/v1"}
        assert company.job("--json", token=other.job_token(**claims)).json["names"] == [
            "npm/theirs"
        ]
        posing = other.job_token(iss=company.provider.issuer, **claims)
        assert "is not valid" in company.job(token=posing, code=1).stderr


@pytest.mark.option("login --print-token")
def test_a_token_ends_by_itself_in_every_form_and_on_every_node(company, tmp_path):
    company.set_rules("minutes = 0.25")
    company.job()
    said = company.job("--print-token", "--json").json
    forms = [form(said["token"]) for form in (str, auditing_token, reading_token)]
    places = [(form, node) for form in forms for node in ("mirror-0", "authority-1")]
    for place in places:
        eventually(lambda it=place: whoami(company, *it) == 200 or time.time() > said["expires"])
    eventually(lambda: time.time() > said["expires"])
    assert {whoami(company, *place) for place in places} == {401}
    assert "sign-in has ended" in company.keel("publish", wheel(tmp_path, "colors"), code=1).stderr
    company.keel("status")


@pytest.mark.option("admin sign-in", "admin sign-in --off", "admin sign-in --dir")
@pytest.mark.option("admin sign-in --timeout")
def test_new_rules_end_every_token(company):
    token = company.job("--print-token").stdout.strip()
    eventually(lambda: whoami(company, token) == 200)
    folder = company.cluster.folder
    company.cluster.keel("admin", "sign-in", "--off", "--dir", folder, "--timeout", "60")
    for node in company.cluster.names():
        eventually(lambda node=node: whoami(company, token, node) == 401)
    assert "no rule trusts" in company.job(code=1).stderr
    assert "no provider for people" in company.keel("login", code=1).stderr


def test_new_rules_end_every_token_also_when_the_change_is_resumed(company):
    cluster, token = company.cluster, company.job("--print-token").stdout.strip()
    eventually(lambda: whoami(company, token) == 200)
    cluster.pause(*(replicas := cluster.names("authority")))
    try:
        assert "resume" in admin(cluster, "sign-in", "--off", "--timeout", "1", code=1).stderr
    finally:
        cluster.resume(*replicas)
    admin(cluster, "resume", "--timeout", "120")
    for node in cluster.names():
        eventually(lambda node=node: whoami(company, token, node) == 401)


def test_an_empty_file_of_rules_signs_nobody_out(company):
    token = company.job("--print-token").stdout.strip()
    assert "--off" in company.set_rules(rules="", code=1).stderr
    eventually(lambda: whoami(company, token) == 200)


def test_a_job_signs_in_without_the_first_replica(company):
    company.cluster.pause("authority-0")
    try:
        token = company.job("--print-token").stdout.strip()
    finally:
        company.cluster.resume("authority-0")
    eventually(lambda: whoami(company, token, "authority-0") == 200)


def test_only_replicas_grant_tokens_and_mirrors_cannot_end_one(company):
    token, admin = company.job("--print-token").stdout.strip(), company.cluster.admin_config

    async def attempt():
        for config, op in (
            (
                admin,
                late := SignIn("0" * 64, Grant("person:me", ("revoke",), expires=1 << 40), b""),
            ),
            (replace(admin, token=token), SignOut()),
        ):
            async with Writer(config, 60) as writer:
                with pytest.raises(Forbidden, match="lacks the scope"):
                    await writer.write([op])
        replica = replace(admin, token=company.cluster.node_config("authority-0").token)
        async with Writer(replica, 60) as writer:
            with pytest.raises(Forbidden):  # it counts only in a replica's own session
                await writer.write([late])
        caller, url = Caller(reading_token(token)), company.cluster.url(company.cluster.leader())
        with pytest.raises(HttpError, match="403"):
            await caller.read(url, LOGIN, method="DELETE", patience=60)
        for junk, status in (b"\xff{", 400), (b'{"kind": "job"}', 400), (bytes(1 << 17), 413):
            with pytest.raises(HttpError, match=str(status)):
                await caller.read(url, LOGIN, junk, patience=60)
        await caller.close()

    asyncio.run(attempt())


@pytest.mark.parametrize(
    "old, new, cause",
    [
        ('repository = "acme/colors", ref = "refs/tags/*"', 'sub = "*"', "which jobs are meant"),
        ("{issuer}", "http://id.example", "must use https"),
        ('"revoke"', '"admin"', "Invalid enum value 'admin'"),
        ("pypi/colors", "colors", "colors"),
        ("client-id", "client_id", "unknown field"),
    ],
)
def test_rules_that_would_be_unsafe_or_useless_are_refused(company, old, new, cause):
    assert cause in company.set_rules(rules=RULES.replace(old, new), code=1).stderr


def test_rules_may_have_a_bom_and_crlf(company):
    company.set_rules(rules="\ufeff" + RULES.replace("\n", "\r\n"))
    company.job()


def test_jobs_of_one_user_each_publish_as_themselves(company, tmp_path):
    def sign_in(job):
        token = company.provider.job_token(repository="acme/colors", ref="refs/tags/v1", sub=job)
        company.keel("login", "--identity-token", "-", input=token, home=tmp_path / job)

    def publishes_as(job, home, version):
        company.keel("publish", wheel(tmp_path, "colors", version), home=tmp_path / home)
        assert f"colors@{version}" in company.cluster.keel("log", "--by", f"job:{job}").stdout

    sign_in("first")
    sign_in("second")
    publishes_as("first", "first", "7.1")
    publishes_as("second", "second", "7.2")
    publishes_as("second", "without a sign-in of its own", "7.3")
    company.keel("logout")
    assert not [it for it in (company.home / "config").rglob("*") if it.is_file()]

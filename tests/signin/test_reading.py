"""Jobs install with public.toml and an identity token, which a real provider signs."""

import asyncio
import base64
import json
import sys
import threading
import time
import tomllib
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest
from joserfc import jwt
from joserfc.jwk import ECKey, KeySet, OctKey, RSAKey

from keelmirror.wire.identity import Identity, NoIdentity, current
from tests.support.authority import healthy
from tests.support.cluster import eventually, running_cluster
from tests.support.faults import WrongClock
from tests.support.oidc import AUDIENCE, RULES, Company, identity_provider
from tests.support.packages import wheel

READ = "https://keel.example/read"
PRIVATE = "https://kubernetes.invalid"
PRIVATE_KEY = ECKey.generate_key(auto_kid=True)
READERS = f"""
[[job]]
issuer = "{{issuer}}"
audience = "{READ}"
scopes = ["read"]
claims = {{{{ repository_owner = "acme" }}}}
"""
PODS = f"""
[[job]]
issuer = "{PRIVATE}"
audience = "{READ}"
scopes = ["read"]
claims = {{ sub = "system:serviceaccount:ci:*" }}
keys = '{json.dumps(KeySet([PRIVATE_KEY]).as_dict())}'
"""
CLAIMS = {"repository_owner": "acme", "sub": "repo:acme/web"}
PUBLISHER = {"repository": "acme/colors", "ref": "refs/tags/v1"}


@pytest.fixture(scope="module")
def company(tmp_path_factory):
    base = tmp_path_factory.mktemp("keel")
    with (
        running_cluster(base, authorities=1, mirrors=1, tls=True) as cluster,
        identity_provider(base) as provider,
    ):
        (company := Company(cluster, provider)).set_rules(PODS, RULES + READERS)
        cluster.publish(wheel(base, "alpha"), wheel(base, "beta"), wheel(base, "evil"))
        cluster.revoke("pkg:pypi/evil@1.0")
        yield company


def identity(company, audience=READ, **claims):
    return company.provider.job_token(audience, **CLAIMS | claims)


def as_job(company, folder, env, *words, **options):
    words = words or ("fetch", "--to=.", "pkg:pypi/alpha@1.0")
    public = company.cluster.folder / "public.toml"
    return company.cluster.keel(
        *words, home=folder / "home", config=public, env=env, cwd=folder, **options
    )


def in_file(folder, token):
    (folder / "identity").write_text(f"\ufeff{token}\r\n")
    return {"KEEL_IDENTITY_FILE": "identity"}


def pip(name):
    return "run", "--", sys.executable, "-m", "pip", "download", "--no-deps", name


def whoami(company, token):
    status, body = company.cluster.get("mirror-0", "/v1/whoami", token)
    return status, body.decode()


def test_a_job_installs_with_no_secret_and_writes_nothing(company, tmp_path):
    cluster = company.cluster
    text = (cluster.folder / "public.toml").read_text()
    assert "token" not in tomllib.loads(text) and "keel_" not in text
    healthy(cluster, "mirror-0", cluster.status()["version"])
    versions = [it["version"] for it in cluster.status()["nodes"]]
    env = in_file(tmp_path, identity(company))
    as_job(company, tmp_path, env)
    assert list(tmp_path.glob("alpha-*.whl"))
    assert (
        "revoked"
        in as_job(company, tmp_path, env, "fetch", "--to=.", "pkg:pypi/evil@1.0", code=3).stderr
    )
    assert [it["version"] for it in cluster.status()["nodes"]] == versions
    eventually(lambda: "job:repo:acme/web" in cluster.keel("who", "pkg:pypi/alpha@1.0").stdout)
    assert "KEEL_IDENTITY_FILE" in as_job(company, tmp_path, {}, code=1).stderr


def test_an_agent_reads_the_file_again_once_it_is_renewed(company, tmp_path):
    env = in_file(tmp_path, identity(company, exp=1_700_000_000))
    assert "has expired" in as_job(company, tmp_path, env, *pip("alpha"), code=1).stderr
    in_file(tmp_path, identity(company))
    as_job(company, tmp_path, env, *pip("alpha"))


@contextmanager
def github(company, secret, **claims):
    """The variables of a job, as GitHub Actions documents them."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            (audience,) = parse_qs(urlsplit(self.path).query)["audience"]
            self.send_response(200 if self.headers["Authorization"] == f"Bearer {secret}" else 401)
            self.end_headers()
            self.wfile.write(json.dumps({"value": identity(company, audience, **claims)}).encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/token?api-version=2.0"
        yield {"ACTIONS_ID_TOKEN_REQUEST_URL": url, "ACTIONS_ID_TOKEN_REQUEST_TOKEN": secret}
        server.shutdown()


def test_githubs_jobs_share_an_agent_and_leave_nothing_that_gets_tokens(company, tmp_path):
    for name in ("alpha", "beta"):
        with github(company, f"secret-of-{name}") as env:
            as_job(company, tmp_path, env, *pip(name))
    source = json.loads((tmp_path / "home/agent/settings.json").read_bytes())["token"]
    assert b"/token?" in (said := base64.b64decode(source.split()[1])) and b"secret-of" not in said


def test_githubs_token_is_renewed_and_its_failure_is_named(company):
    with github(company, "brief", iat=1, exp=3) as env:
        source = Identity.of((READ,), env).as_token()
        first = asyncio.run(current(source))
        eventually(lambda: asyncio.run(current(source)) != first)
        wrong = Identity.of((READ,), env | {"ACTIONS_ID_TOKEN_REQUEST_TOKEN": "another"})
        with pytest.raises(NoIdentity, match="401"):
            asyncio.run(current(wrong.as_token()))


def test_a_job_whose_clock_is_wrong_installs(company, tmp_path):
    WrongClock(company.cluster, tmp_path / "home", 5 * 365 * 86400)
    as_job(company, tmp_path, {"KEEL_IDENTITY_TOKEN": identity(company)})


def test_an_empty_identity_file_is_named(tmp_path):
    (file := tmp_path / "token").write_text("\n")
    with pytest.raises(NoIdentity, match="token, is empty"):
        asyncio.run(current(Identity((READ,), file=str(file)).as_token()))


def test_no_mirror_is_shown_a_token_that_could_write(company, tmp_path):
    for audience in (AUDIENCE, [READ, AUDIENCE]):
        token = identity(company, aud=audience, **PUBLISHER)
        refusal = as_job(company, tmp_path, in_file(tmp_path, token), code=1).stderr
        assert "no mirror is shown it" in refusal
        assert whoami(company, token)[0] == 401
    for audience in (READ, [READ, AUDIENCE]):
        token = identity(company, aud=audience, **PUBLISHER)
        assert "signs nobody in" in company.job(token=token, code=1).stderr


def test_a_job_publishes_with_public_toml_and_a_second_token(company, tmp_path):
    env = in_file(tmp_path, identity(company)) | {"XDG_CONFIG_HOME": str(tmp_path)}
    writing = identity(company, AUDIENCE, **PUBLISHER)
    as_job(company, tmp_path, env, "login", "--identity-token", "-", input=writing)
    as_job(company, tmp_path, env, "publish", wheel(tmp_path, "colors"))


def test_a_mirror_refuses_others_tokens_and_says_why(company):
    for claims, cause in (
        ({"repository_owner": "acme2"}, "no rule lets job:repo:acme/web"),
        ({"exp": int(time.time()) - 2}, "expired"),
        ({"exp": "never"}, "malformed"),
        ({"nbf": 4_000_000_000}, "not valid yet"),
        ({"iss": "http://127.0.0.1:1"}, "no rule lets the jobs of the issuer"),
        ({"iss": PRIVATE, "sub": "system:serviceaccount:ci:x", "iat": 1}, "not signed"),
    ):
        status, said = whoami(company, identity(company, **claims))
        assert status == 401 and cause in said, claims


def test_a_mirror_refuses_tokens_that_the_provider_did_not_sign(company):
    head, body, signature = (token := identity(company)).split(".")
    assert whoami(company, token) == (200, "job:repo:acme/web")
    header, claims = (json.loads(base64.urlsafe_b64decode(it + "==")) for it in (head, body))
    unsigned = base64.urlsafe_b64encode(json.dumps(header | {"alg": "none"}).encode()).decode()
    for forged in (
        jwt.encode(header, claims, RSAKey.generate_key()),
        jwt.encode(header | {"alg": "HS256"}, claims, OctKey.generate_key()),
        jwt.encode(header | {"alg": "ES256"}, claims, PRIVATE_KEY),
        f"{unsigned}.{body}.",
        f"{head}.{identity(company, sub='another').split('.')[1]}.{signature}",
        f"{head}..{signature}",
        "..",
    ):
        assert whoami(company, forged)[0] == 401, forged


def test_an_issuer_that_replicas_cannot_reach_has_its_keys_in_the_rule(company):
    claims = {"iss": PRIVATE, "aud": [READ], "sub": "system:serviceaccount:ci:x", "exp": 4e9}
    token = jwt.encode({"alg": "ES256", "kid": PRIVATE_KEY.kid}, claims, PRIVATE_KEY)
    assert whoami(company, token) == (200, "job:system:serviceaccount:ci:x")


def test_a_rules_keys_admit_only_that_rules_jobs(company):
    issuer, partner = company.provider.issuer, ECKey.generate_key(auto_kid=True)
    rule = PODS.replace("ci:*", "delivery:*").partition("keys =")[0]
    rule += f"keys = '{json.dumps(KeySet([partner]).as_dict())}'\n"

    def status(key, namespace, **more):
        claims = {"iss": PRIVATE, "aud": READ, "sub": f"system:serviceaccount:{namespace}:x"}
        token = jwt.encode({"alg": "ES256", "kid": key.kid}, claims | {"exp": 4e9} | more, key)
        return whoami(company, token)[0]

    try:
        company.set_rules(PODS + rule + rule.replace(PRIVATE, issuer), RULES + READERS)
        assert (status(PRIVATE_KEY, "ci"), status(partner, "delivery")) == (200, 200)
        assert (status(partner, "ci"), status(PRIVATE_KEY, "delivery")) == (401, 401)
        assert status(partner, "delivery", iss=issuer) == 200
        assert status(partner, "ci", iss=issuer, **CLAIMS) == 401
        assert whoami(company, identity(company))[0] == 200
    finally:
        company.set_rules(PODS, RULES + READERS)


def test_mirrors_need_neither_provider_nor_authority_and_follow_new_keys(company):
    old = identity(company)
    company.provider.stop()
    try:
        company.cluster.restart("authority-0")
        company.cluster.pause("authority-0")
        assert whoami(company, old)[0] == 200
    finally:
        company.cluster.resume("authority-0")
        company.provider.start()
    new = identity(company)
    eventually(lambda: whoami(company, new)[0] == 200)
    assert whoami(company, old)[0] != 200


def test_new_rules_end_the_right_to_read(company):
    assert whoami(company, token := identity(company))[0] == 200
    company.set_rules(PODS)
    try:
        assert whoami(company, token)[0] == 401
    finally:
        company.set_rules(PODS, RULES + READERS)
    assert whoami(company, token)[0] == 200


def test_rules_that_would_give_mirrors_more_than_reading_are_rejected(company):
    secret = json.dumps(KeySet([PRIVATE_KEY]).as_dict(private=True))
    for rule, cause in (
        (PODS.replace(READ, AUDIENCE), "an audience that no rule for writing has"),
        (PODS.replace('["read"]', '["read", "publish"]'), "each takes its own rule"),
        (PODS.partition("keys =")[0] + f"keys = '{secret}'", "private key"),
    ):
        assert cause in company.set_rules(rule, code=1).stderr


@pytest.mark.option("token issue --for")
def test_an_issued_token_expires_and_its_name_is_free_again(company, tmp_path):
    def issue(seconds):
        where = "--out", tmp_path / seconds, "--dir", company.cluster.folder
        company.cluster.keel("token", "issue", "guest", "--for", seconds, *where)
        return tomllib.loads((tmp_path / seconds).read_text())["token"]

    brief = issue("1")
    eventually(lambda: all(it["lag"] == 0 for it in company.cluster.status()["nodes"]))
    eventually(lambda: whoami(company, brief)[0] == 401)
    lasting = issue("3600")
    eventually(lambda: whoami(company, lasting) == (200, "guest"))
    listed = company.cluster.keel("token", "list", "--dir", company.cluster.folder).stdout
    assert listed.count("guest") == 1 and "EXPIRES" in listed

"""Restricted names are read only by the tokens that are given them, by any route."""

import random
import urllib.request
from hashlib import sha256
from types import SimpleNamespace

import pytest

from keelmirror.trust.policy import GroupRights, JobRule, PeopleRule, SignInPolicy
from keelmirror.verify.leaves import project_prefix
from keelmirror.verify.proofs import Proof, open_branch
from keelmirror.wire.messages import BLOB, FETCH, Ask, Known, decode, encode
from tests.support.packages import npm_tarball, wheel
from tests.support.registry_gateway import issue_token, running_gateway

pytestmark = pytest.mark.xdist_group("restrict")
LEDGER, LARGE = "pkg:npm/%40acme/pay-ledger@1.0.0", "pkg:npm/%40acme/pay-large@1.0.0"
PAY = "npm/@acme/pay-"


@pytest.fixture(scope="module")
def acme(shared_cluster, tmp_path_factory):
    cluster, folder = shared_cluster, tmp_path_factory.mktemp("acme")
    noise = {"noise": random.Random(1).randbytes(1_500_000)}
    ledger, public = npm_tarball(folder, "@acme/pay-ledger"), npm_tarball(folder, "open")
    cluster.publish(ledger, public)
    cluster.keel("restrict", PAY, "PyPI/Pay_", "--dir", cluster.folder, "--timeout", 120)
    cluster.publish(large := npm_tarball(folder, "@acme/pay-large", files=noise))
    tokens = {
        "team": issue_token(cluster, "team", "--read", PAY),
        "guest": issue_token(cluster, "guest", "--scope", "audit"),
    }

    def keel(who, *words, home=None, **options):
        return cluster.keel(
            *words, config=cluster.base / f"{who}.toml", home=home or who, **options
        )

    def fetch(who, *targets, **options):
        return keel(who, "fetch", *targets, "--to", folder / "out", **options)

    digests = [sha256(it.read_bytes()).digest() for it in (ledger, large)]
    return SimpleNamespace(
        cluster=cluster,
        keel=keel,
        fetch=fetch,
        tokens=tokens,
        ledger=ledger,
        public=public,
        large=large,
        digests=digests,
    )


def test_only_a_token_with_the_prefix_reads_and_no_other_hears_of_absence(acme):
    acme.fetch("team", LEDGER, LARGE)
    acme.fetch("team", "pkg:npm/@acme/pay-absent@1.0.0", code=5)
    acme.fetch("guest", "pkg:npm/open@1.0.0")
    acme.fetch("guest", "pkg:npm/absent@1.0.0", code=5)
    for target in (LEDGER, "pkg:npm/@acme/pay-absent@1.0.0", "pkg:pypi/pay.absent@1"):
        assert "restricted" in acme.fetch("guest", target, code=3).stderr


def test_no_proof_or_digest_gives_a_name_or_a_file_away(acme):
    cluster, mirror = acme.cluster, acme.cluster.names("mirror")[0]
    own = int.from_bytes(project_prefix("npm", "@acme/pay-ledger"))
    near = [
        (own ^ (1 << bit >> 1)).to_bytes(12) + end
        for bit in range(81)
        for end in (b"", b"\xff" * 12)
    ]

    def answer(who):
        ask = encode(Ask(Known.of(1, 0), near, [], acme.digests))
        login = {"Authorization": f"Bearer {acme.tokens[who]}"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(cluster.url(mirror) + FETCH, ask, login)) as reply:
            return reply.read()

    theirs, others = answer("team"), answer("guest")
    rest = others[5 + int.from_bytes(others[1:5]) :]  # after the beat's frame
    proof = decode(rest[5 : 5 + int.from_bytes(rest[1:5])], Proof)
    opened = list(map(open_branch, near, proof.branches))
    assert len({bucket for bucket, _, _ in opened}) == 1
    assert [len(rows) for _, rows, _ in opened[:60]] == [1, 1, 1] + [0] * 57  # the placeholder
    for secret in (b"pay-ledger", acme.digests[0], acme.ledger.read_bytes()):
        assert secret in theirs and secret not in others
    for digest in acme.digests:
        for who, status in (("team", 200), ("guest", 403)):
            assert cluster.get(mirror, BLOB + digest.hex(), acme.tokens[who])[0] == status


def test_a_gateway_goes_by_each_callers_token(acme):
    paths = (
        "/npm/@acme%2fpay-ledger",
        "/npm/@acme/pay-ledger/1.0.0",
        "/npm/@acme/pay-ledger/-/pay-ledger-1.0.0.tgz",
    )
    config = acme.cluster.base / "team.toml"
    with running_gateway(acme.cluster, "--workers", 1, config=config) as gateway:
        for path in paths:
            assert gateway.get(path, Authorization=acme.tokens["team"]).status == 200
        for path in (*paths, "/npm/@acme%2fpay-absent", "/pypi/simple/pay-absent/"):
            answer = gateway.get(path, Authorization=acme.tokens["guest"])
            assert answer.status == 403 and b"restricted" in answer.body
        assert gateway.get("/npm/open", Authorization=acme.tokens["guest"]).status == 200


def test_a_real_installer_gets_it_only_with_the_right(acme, tmp_path):
    (tmp_path / "package.json").write_text("{}")
    npm = "run", "--", "npm", "install", "--no-audit", "@acme/pay-ledger"
    assert "restricted" in acme.keel("guest", *npm, cwd=tmp_path, code=3).output
    acme.keel("team", *npm, cwd=tmp_path)
    acme.keel("team", "install", cwd=tmp_path)
    assert "restricted" in acme.keel("guest", "install", cwd=tmp_path, code=3).output


def test_a_shared_cache_gets_nothing_restricted(acme, tmp_path):
    env = {"KEEL_SHARED_CACHE": str(tmp_path)}
    acme.fetch("team", LEDGER, LARGE, "pkg:npm/open@1.0.0", home="sharing", env=env)
    files = [it.read_bytes() for it in tmp_path.rglob("*") if it.is_file() and len(it.name) > 50]
    assert files == [acme.public.read_bytes()]


def test_the_log_who_and_review_leave_it_out(acme, tmp_path):
    acme.cluster.publish(npm_tarball(tmp_path, "@acme/pay-held"))
    acme.cluster.keel("hold", "pkg:npm/@acme/pay-held@1.0.0", "--reason", "pay-held leaks")
    for command in ("log", "review"):
        assert "pay-held" in acme.cluster.keel(command).output
        assert "pay-held" not in acme.keel("guest", command).output
    assert "open@1.0.0" in acme.keel("guest", "log").output
    for words in (("who", LEDGER), ("review", LEDGER), ("who", f"sha256:{acme.digests[1].hex()}")):
        said = acme.keel("guest", *words, code=3).output
        assert "restricted" in said and "pay-large" not in said


@pytest.mark.option("restrict", "restrict --dir", "restrict --timeout", "token issue --read")
@pytest.mark.option("restrict --lift")
def test_a_warm_cache_follows_a_restriction_and_a_lost_right(acme, tmp_path):
    cluster, target, where = acme.cluster, "pkg:pypi/later@1.0", ("--dir", acme.cluster.folder)
    cluster.publish(wheel(tmp_path, "later"))
    acme.fetch("guest", target, home="warm")
    assert PAY in cluster.keel("restrict", "pypi/later", *where, "--timeout", 120).stdout
    assert "restricted" in acme.fetch("guest", target, home="warm", code=3).stderr
    issue_token(cluster, "brief", "--read", "pypi/later")
    acme.fetch("brief", target, home="warm")
    acme.fetch("guest", target, home="warm", code=3)
    assert "not among" in cluster.keel("restrict", "--lift", "pypi/lat", *where, code=1).stderr
    cluster.keel("restrict", "--lift", "pypi/later", *where)
    acme.fetch("guest", target, home="warm")


def test_a_publisher_holds_only_its_own_releases(acme, tmp_path):
    issue_token(acme.cluster, "ci", "--scope", "publish", "--prefix", "pypi/own-")
    acme.keel("ci", "publish", wheel(tmp_path, "own-tool"))
    acme.keel("ci", "hold", "pkg:pypi/own-absent", "--reason", "x", code=5)
    acme.keel("ci", "hold", "pkg:pypi/own-tool@1.0", "--reason", "broken")
    assert "broken" in acme.fetch("guest", "pkg:pypi/own-tool@1.0", code=3).stderr
    for words in (
        ("hold", "pkg:npm/open@1.0.0"),
        ("release", "pkg:pypi/own-tool@1.0"),
    ):
        assert "scope revoke" in acme.keel("ci", *words, "--reason", "x", code=1).stderr


def test_groups_and_jobs_get_the_prefixes_of_their_own_rules():
    groups = {"pay": GroupRights(("read",), read=(PAY,)), "*": GroupRights(("read",))}
    jobs = tuple(
        JobRule("https://ci", "keel", {"repository": name}, scopes=("read",), read=read)
        for name, read in (("acme/pay", (PAY,)), ("acme/*", ()))
    )
    policy = SignInPolicy(PeopleRule("https://id", "keel-people", groups), jobs)
    for name, reads in (("pay", (PAY,)), ("web", ())):
        grant = policy.people.grant({"email": "a@example.com", "groups": [name]}, 0)
        assert grant.readable == reads and policy.longest_life(grant)
        claims = {"iss": "https://ci", "aud": "keel", "sub": "job", "repository": f"acme/{name}"}
        assert policy.read_grant(claims, 1).readable == reads

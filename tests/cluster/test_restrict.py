"""Restricted names are read only by the tokens that are given them, by any route."""

import asyncio
import json
import random
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from hashlib import sha256
from http.client import HTTPConnection
from types import SimpleNamespace

import pytest
from aiohttp import web

from keelmirror.agent.caches.caches import InstallerCache
from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.config import load_client_config
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import RESTRICTED, Rejected
from keelmirror.trust.restrictions import ReadAccess
from keelmirror.verify.leaves import Blob, Entry, project_prefix
from keelmirror.wire import frames
from keelmirror.wire.gateways import ACCESS
from keelmirror.wire.messages import BLOB, FETCH, Ask, Known, encode
from keelmirror.wire.site import ANNOUNCE, Address, Announce
from keelmirror.wire.writes import Publish
from tests.support import golang, images
from tests.support.cluster import eventually
from tests.support.liar import split
from tests.support.packages import npm_tarball, wheel
from tests.support.registry_gateway import issue_token, running_gateway

pytestmark = pytest.mark.xdist_group("restrict")
PAY, PROJECT = "npm/@acme/pay-", "pkg:npm/%40acme/pay-ledger"
LEDGER, LARGE, OPEN = f"{PROJECT}@1.0.0", "pkg:npm/%40acme/pay-large@1.0.0", "pkg:npm/open@1.0.0"
ABSENT = "pkg:npm/@acme/pay-absent@1.0.0"


class Acme(SimpleNamespace):
    """`team` may read PAY, and `guest` may not. Both may audit."""

    def keel(self, who, *words, home=None, **options):
        config = self.cluster.base / f"{who}.toml" if who != "client" else self.cluster.client_file
        return self.cluster.keel(*words, config=config, home=home or who, **options)

    def fetch(self, who, *targets, **options):
        return self.keel(who, "fetch", *targets, "--to", self.folder / "out", **options)

    def refused(self, who, target, **options):
        return "restricted" in self.fetch(who, target, code=3, **options).stderr

    def restrict(self, *words, **options):
        return self.cluster.keel("restrict", *words, "--dir", self.cluster.folder, **options)

    def post(self, who, path, message):
        login = {"Authorization": f"Bearer {self.tokens[who]}"}
        request = urllib.request.Request(
            self.cluster.url("mirror-0") + path, encode(message), login
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as it:
                return it.status, it.read()
        except urllib.error.HTTPError as error:
            with error:
                return error.code, error.read()


@pytest.fixture(scope="module")
def acme(shared_cluster, tmp_path_factory):
    cluster, folder = shared_cluster, tmp_path_factory.mktemp("acme")
    noise = {"noise": random.Random(1).randbytes(1_500_000)}
    ledger, public = npm_tarball(folder, "@acme/pay-ledger"), npm_tarball(folder, "open")
    cluster.publish(ledger, public)
    it = Acme(cluster=cluster, folder=folder, ledger=ledger, public=public)
    it.restrict(PAY, "PyPI/Pay_", "oci/pay/", "maven/com.pay", "--timeout", 120)
    cluster.publish(large := npm_tarball(folder, "@acme/pay-large", files=noise))
    it.digests = [sha256(each.read_bytes()).digest() for each in (ledger, large)]
    rights = "--read", PAY, "--read", "pypi/pay-", "--read", "oci/pay/"
    it.tokens = {
        "team": issue_token(cluster, "team", "--scope", "audit", *rights),
        "guest": issue_token(cluster, "guest", "--scope", "audit", "--scope", "delete"),
    }
    return it


def test_only_a_token_with_the_right_reads_and_no_other_hears_of_absence(acme):
    acme.fetch("team", LEDGER, LARGE)
    acme.fetch("team", ABSENT, code=5)
    acme.cluster.keel("fetch", LEDGER, "--to", acme.folder / "out", config=acme.cluster.admin_file)
    for number, target in enumerate((LEDGER, ABSENT, "pkg:pypi/pay.absent@1")):
        assert acme.refused("guest", target, home=f"fresh-{number}")
        assert acme.refused("guest", target)
    acme.fetch("guest", OPEN)
    acme.fetch("guest", "pkg:npm/absent@1.0.0", code=5)
    both = acme.fetch("guest", OPEN, LARGE, home="fresh", code=3).stderr
    assert "pay-large" in both and "open" not in both


def test_no_proof_or_digest_gives_a_name_or_a_file_away(acme):
    own = project_prefix("npm", "@acme/pay-ledger")
    near = [(int.from_bytes(own) ^ 1 << bit).to_bytes(12) for bit in range(80)]
    secrets = b"pay-ledger", acme.digests[0], acme.ledger.read_bytes()

    def answer(who, keys, blobs=()):
        return acme.post(who, FETCH, Ask(Known.of(1, 0), keys, [], [*blobs]))[1]

    assert all(it in answer("team", [own]) for it in secrets)
    around = answer("guest", near + [it + b"\xff" * 12 for it in near], acme.digests)
    assert frames.PROOF in dict(split(around))
    inside = [answer("guest", [key]) for key in (own, own + b"\xff" * 6, own + bytes(12))]
    assert not any(secret in it for it in (around, *inside) for secret in secrets)
    for digest in acme.digests:
        said = Announce("site", digest, Address("127.0.0.1", 1024, bytes(32)), bytes(32), 1)
        for who, status in (("team", 200), ("guest", 403)):
            assert acme.cluster.get("mirror-0", BLOB + digest.hex(), acme.tokens[who])[0] == status
            assert acme.post(who, ANNOUNCE, said)[0] == status


@pytest.mark.parametrize("closed", [PAY, "npm/"])
def test_one_mirrors_false_word_refuses_no_reader(acme, liar, closed):
    async def lie(liar, request, body):
        is_asked = request.path == ACCESS
        return web.Response(body=encode(ReadAccess((closed,)))) if is_asked else None

    liar.lie = lie  # and it passes requests on with a token that lacks the right
    env = {"KEEL_MIRRORS": f"{liar.url},{acme.cluster.url('mirror-1')}"}
    for number in range(20):
        acme.fetch("team", LEDGER, OPEN, home=f"reader-{len(closed)}-{number}", env=env)
        if liar.lies:
            break
    assert liar.lies


def test_a_name_that_is_closed_after_its_proof_came_is_refused(acme, liar, tmp_path):
    acme.cluster.publish(wheel(tmp_path, "closing"))

    async def close_after_answering(liar, request, body):
        if request.path != FETCH or len(liar.asks) > 1:
            return None
        answer = await liar.honest(request, body)
        await asyncio.to_thread(acme.restrict, "pypi/closing")
        eventually(lambda: b"pypi/closing" in acme.cluster.get("mirror-0", ACCESS, liar.token)[1])
        return answer

    liar.lie = close_after_answering
    targets = "pkg:pypi/closing@1.0", "pkg:pypi/absent@1.0"  # which takes a second request
    env = {"KEEL_MIRRORS": liar.url}
    said = acme.fetch("client", *targets, home="closing", env=env, code=3).stderr
    assert "closing@1.0: held (restricted" in said


def test_a_gateway_goes_by_each_callers_token(acme, tmp_path):
    image = images.image(layer := images.layer())
    acme.cluster.publish(wheel(tmp_path, "pay-lib"))
    paths = (
        "/npm/@acme%2fpay-ledger",
        "/npm/@acme/pay-ledger/1.0.0",
        "/npm/@acme/pay-ledger/-/pay-ledger-1.0.0.tgz",
        "/npm/-/package/@acme%2fpay-ledger/dist-tags",
        "/pypi/simple/pay-lib/",
        "/v2/pay/app/manifests/1",
        "/v2/pay/app/tags/list",
        f"/v2/pay/app/blobs/{layer.digest}",
    )
    config = acme.cluster.base / "team.toml"
    with running_gateway(acme.cluster, "--workers", 1, config=config) as gateway:
        images.Repository(gateway, "pay/app", acme.cluster.admin_config.token).push(image, "1")

        def get(who, path):
            return gateway.request("GET", path, token=acme.tokens[who])

        for path in paths:  # first, so that the answers may be repeated
            assert get("team", path).status == 200, path
        for path in (*paths, "/npm/@acme%2fpay-absent", "/pypi/simple/pay-absent/"):
            answer = get("guest", path)
            assert answer.status == 403 and b"restricted" in answer.body, path
        assert get("guest", "/npm/open").status == 200
        assert get("guest", f"/v2/other/blobs/{layer.digest}").status == 404
        page = f"/page/package?target={urllib.parse.quote(PROJECT)}"
        assert b"1.0.0" in get("team", page).body
        assert b"restricted" in (body := get("guest", page).body) and b"1.0.0" not in body
        for search in ("/page/projects", "/page/projects?text=ledger"):
            assert b"pay-ledger" in get("team", search).body
            assert b"pay-" not in get("guest", search).body


def test_a_gateway_says_when_its_own_token_lacks_the_right(acme):
    with running_gateway(acme.cluster, "--workers", 1) as gateway:
        answer = gateway.request("GET", "/npm/@acme%2fpay-ledger", token=acme.tokens["team"])
        assert answer.status == 403 and b"the gateway's own token" in answer.body


def test_a_real_installer_gets_it_only_with_the_right(acme, tmp_path):
    (tmp_path / "package.json").write_text("{}")
    npm = "run", "--", "npm", "install", "--no-audit", "@acme/pay-ledger"
    assert "restricted" in acme.keel("guest", *npm, cwd=tmp_path, code=3).output
    acme.keel("team", *npm, cwd=tmp_path)
    acme.keel("team", "install", cwd=tmp_path)
    for home, words in (("guest", ()), ("fresh", ("--no-agent",)), ("team", ("--no-agent",))):
        said = acme.keel("guest", "install", *words, home=home, cwd=tmp_path, code=3)
        assert "restricted" in said.output and "next: ask an admin" in said.output
    for words in (["check", "package-lock.json"], ["run", "--", "npm", "ci", "--no-audit"]):
        said = acme.keel("guest", *words, cwd=tmp_path, code=3).output
        assert "next: ask an admin" in said and "npm update" not in said


def test_a_shared_cache_gets_nothing_restricted(acme, tmp_path):
    env = {"KEEL_SHARED_CACHE": str(tmp_path)}
    acme.fetch("team", LEDGER, LARGE, OPEN, home="sharing", env=env)
    files = [it.read_bytes() for it in tmp_path.rglob("*") if it.is_file() and len(it.name) > 50]
    assert files == [acme.public.read_bytes()]


def test_commands_and_the_incident_page_leave_it_out(acme, tmp_path):
    cluster, project = acme.cluster, "pkg:npm/%40acme/pay-secret"
    files = [npm_tarball(tmp_path, "@acme/pay-secret", f"{it}.0.0") for it in (1, 2)]
    files.append(npm_tarball(tmp_path, "@acme/pay-secret", "3.0.0", bundled={"open": "1.0.0"}))
    cluster.publish(*files)
    cluster.revoke(f"{project}@1.0.0", reason="pay-secret has a flaw")
    cluster.keel("hold", f"{project}@2.0.0", "--reason", "pay-secret is in doubt")
    digest = f"sha256:{sha256(files[1].read_bytes()).hexdigest()}"
    for words in (["log"], ["review"], ["list"], ["who", OPEN]):
        assert "pay-secret" in acme.keel("team", *words).output
        assert "pay-secret" not in acme.keel("guest", *words, code=None).output
    assert "open@1.0.0" in acme.keel("guest", "log").output
    acme.fetch("team", OPEN, env={"KEEL_MACHINE": "laptop-7"}, home="laptop")
    mixed = acme.keel("guest", "who", "--json", OPEN, LEDGER, code=3).json
    assert mixed["restricted"] == [LEDGER] and not mixed["complete"]
    assert "laptop-7" in {it["machine"] for it in mixed["fetches"]}
    assert "pay-" not in acme.keel("guest", "prune", "npm", "--keep", 1, "--dry-run").output
    for words in (
        ["who", LEDGER],
        ["who", "--installed", LEDGER],
        ["who", digest],
        ["review", LEDGER],
        ["log", ABSENT],
        ["list", PAY],
        ["delete", LEDGER, "--dry-run"],
    ):
        said = acme.keel("guest", *words, code=3).output
        assert "restricted" in said and "pay-secret" not in said, words

    def page(who, path, **query):
        address = f"/ui/{path}?{urllib.parse.urlencode(query)}"
        status, body = cluster.get("authority-0", address, acme.tokens[who])[:2]
        return status, body.decode()

    questions = [("stops", {}), ("who", {"target": OPEN})]
    questions += [("search", {"q": it}) for it in ("acme", PAY, "cret", files[2].name)]
    for path, query in questions:  # the team asks first, so that its answer may be kept
        assert "pay-secret" in page("team", path, **query)[1], (path, query)
        status, body = page("guest", path, **query)
        assert status == 200 and "pay-secret" not in body, (path, query)
    for event in json.loads(page("team", "stops")[1])["events"]:
        assert "pay-secret" not in page("guest", "stop", id=event["id"])[1]
    for path in ("project", "history", "who", "installed"):
        for target in (project, ABSENT, digest):
            status, body = page("guest", path, target=target)
            assert status == 403 and "restricted" in body
    assert json.loads(page("guest", "search", q=ABSENT)[1])["results"][0]["state"] == "restricted"


def test_a_token_may_publish_and_stop_what_it_may_not_read(acme, tmp_path):
    issue_token(acme.cluster, "security", "--scope", "publish", "--scope", "revoke")
    target = "pkg:pypi/pay-tool@1.0"
    acme.keel("security", "publish", wheel(tmp_path, "pay-tool"))
    assert acme.refused("security", target)
    said = acme.keel("security", "hold", target, "--reason", "a doubt").output
    assert "Bundled copies may be missing" in said and "HTTP 403" not in said
    acme.keel("security", "release", target)
    (listed := tmp_path / "list.txt").write_text("pay-tool<2\n")
    revoke = "revoke", "--from", listed, "--ecosystem", "pypi", "--reason", "a flaw", "--yes"
    assert "restricted" in acme.keel("security", *revoke, code=3).stderr
    snapshot = "hold", "pkg:maven/com.pay/app@1-SNAPSHOT", "--reason", "x", "--dry-run"
    assert "restricted" in acme.keel("security", *snapshot, code=3).stderr
    acme.fetch("team", target)
    acme.keel("security", "revoke", target, "--reason", "a flaw", "--yes")
    assert "a flaw" in acme.fetch("team", target, code=3).stderr


@pytest.mark.option("restrict", "restrict --allow", "restrict --disallow", "restrict --lift")
@pytest.mark.option("restrict --json", "restrict --dir", "restrict --timeout", "token issue --read")
def test_a_contractor_reads_one_part_and_warm_caches_follow_each_change(acme, tmp_path):
    cluster, (web_, core, key) = acme.cluster, (f"pkg:pypi/co-{it}@1.0" for it in "abc")
    cluster.publish(*(wheel(tmp_path, f"co-{it}") for it in "abc"))
    issue_token(cluster, "contractor", "--read", "pypi/co-a")
    acme.fetch("contractor", web_, core)
    acme.fetch("client", web_, core, key)

    acme.restrict("pypi/co-", "--allow", "client", "--timeout", 120)
    cluster.keel("restrict", "pypi/co-c", config=cluster.admin_file, cwd=tmp_path)
    acme.fetch("contractor", web_, OPEN)
    acme.fetch("client", web_, core)
    assert acme.refused("contractor", core) and acme.refused("client", key)
    assert acme.refused("contractor", core, home="client")
    listed = {it["prefix"]: it["readers"] for it in acme.restrict("--json").json["restricted"]}
    assert listed["pypi/co-"] == ["client", "contractor (only pypi/co-a)"]
    assert listed["pypi/co-c"] == []

    acme.restrict("pypi/co-", "--disallow", "client")
    assert acme.refused("client", core)
    assert "withdraw" in acme.restrict("pypi/co-", "--disallow", "contractor", code=1).stderr
    assert "no token" in acme.restrict("pypi/co-", "--allow", "nobody", code=1).stderr
    assert "not among" in acme.restrict("pypi/co", "--lift", code=1).stderr

    acme.restrict("pypi/co-", "--allow", "contractor")
    acme.fetch("contractor", core)
    cluster.keel("token", "withdraw", "contractor", "-y", "--dir", cluster.folder)
    (cluster.base / "contractor.toml").unlink()
    issue_token(cluster, "contractor")
    assert acme.refused("contractor", core)
    acme.restrict("pypi/co-", "pypi/co-c", "--lift")
    acme.fetch("contractor", core, key)


def test_a_name_that_is_closed_after_its_proof_is_refused(acme, tmp_path):
    acme.cluster.publish(wheel(tmp_path, "midway"))
    targets = [*map(parse_target, ("pkg:pypi/midway@1.0", "pkg:pypi/midway@2.0", OPEN))]

    async def check():
        async with Client(acme.cluster.client_config, tmp_path / "home") as client:
            await client.refresh(current=True)
            await (lookup := client._lookup(targets)).prove()
            await asyncio.to_thread(acme.restrict, "pypi/midway")
            await client.refresh(current=True)
            lookup.evidence.require_head()
            await lookup.prove()
            assert lookup.evidence.stands()  # or `decide` would never return
            return (await lookup.decide()).refusals

    assert [(it.position, it.reason) for it in asyncio.run(check())] == [
        (0, RESTRICTED),
        (1, RESTRICTED),
    ]


def test_a_download_is_cut_when_its_right_is_taken_back(acme, tmp_path):
    file = wheel(tmp_path, "slow", files={"noise": random.Random(2).randbytes(48 << 20)})
    acme.cluster.publish(file)
    acme.restrict("pypi/slow", "--allow", "guest", "--allow", "team")
    config = acme.cluster.base / "team.toml"
    with (
        running_gateway(acme.cluster, "--workers", 1, config=config) as gateway,
        closing(HTTPConnection(acme.cluster.url("mirror-0")[7:], timeout=120)) as to_mirror,
        gateway.connect() as to_gateway,
    ):
        headers = {"Authorization": f"Bearer {acme.tokens['guest']}"}
        to_gateway.request("GET", f"/pypi/files/slow/1.0/{file.name}", headers=headers)
        to_mirror.request("GET", BLOB + sha256(file.read_bytes()).hexdigest(), headers=headers)
        answers = [it.getresponse() for it in (to_gateway, to_mirror)]
        assert [it.status for it in answers] == [200, 200]
        acme.restrict("pypi/slow", "--disallow", "guest")

        def is_cut(answer):
            """It reads on, so that it does not stall, and slowly, so that it does not finish."""
            try:
                return not answer.read(16 << 10)
            except ConnectionError:
                return True

        eventually(lambda: all([*map(is_cut, answers)]))
        assert all(it.length for it in answers)


def test_restrictions_at_the_same_moment_are_each_saved_or_refused(acme, tmp_path):
    def restrict(prefix):
        return acme.cluster.keel("restrict", prefix, cwd=tmp_path, code=None)

    with ThreadPoolExecutor(8) as pool:
        prefixes = [f"npm/@race{number}/" for number in range(8)]
        results = dict(zip(prefixes, pool.map(restrict, prefixes), strict=True))
    saved = {it for it, result in results.items() if result.returncode == 0}
    listed = {it["prefix"] for it in acme.restrict("--json").json["restricted"]}
    assert saved and listed & {*prefixes} == saved
    assert all("came first" in results[it].stderr for it in {*prefixes} - saved)
    acme.restrict(*saved, "--lift")


def test_a_publisher_holds_its_own_release_and_ends_only_its_own_hold(acme, tmp_path):
    issue_token(acme.cluster, "ci", "--scope", "publish", "--prefix", "pypi/own-")
    acme.keel("ci", "publish", wheel(tmp_path, "own-tool"))
    acme.keel("ci", "hold", target := "pkg:pypi/own-tool@1.0", "--reason", "broken")
    assert "broken" in acme.fetch("guest", target, code=3).stderr
    acme.keel("ci", "release", target)
    acme.fetch("guest", target)
    acme.cluster.keel("hold", target, "--reason", "suspect")
    assert "not only its own" in acme.keel("ci", "release", target, code=1).stderr
    assert "scope revoke" in acme.keel("ci", "hold", OPEN, "--reason", "x", code=1).stderr


@pytest.mark.parametrize("known_to", ["the backup", "a mirror", "the folder"])
def test_a_restriction_survives_a_restore(make_cluster, tmp_path, known_to):
    cluster, backup = make_cluster(mirrors=1), tmp_path / "backup"
    it = Acme(cluster=cluster, folder=tmp_path)

    def on_replica(*words):
        cluster.keel(*words, "--config", cluster.deployment.node_file("authority-0"))

    cluster.publish(npm_tarball(tmp_path, "@acme/pay-ledger"))
    issue_token(cluster, "guest")
    if known_to != "the backup":
        on_replica("backup", backup)
    it.restrict(PAY, "--allow", "client")
    if known_to == "the backup":
        on_replica("backup", backup)
    lost = ["mirror-0"] * (known_to != "a mirror")
    cluster.wipe("authority-0", *lost)
    on_replica("restore", backup, *(f"--without={name}" for name in lost))
    cluster.up()
    if known_to == "the folder":
        listed = it.restrict()
        assert PAY not in listed.stdout and "keel admin resend" in listed.stderr
        cluster.keel("admin", "resend", "--dir", cluster.folder)
    eventually(lambda: it.fetch("client", LEDGER, code=None).returncode == 0)
    assert it.refused("guest", LEDGER)


def test_a_publisher_opens_restricted_bytes_only_by_having_them(acme, tmp_path):
    (file := tmp_path / "keys.bin").write_bytes(secret := b"the payments team's keys")
    acme.cluster.publish("--as", "pkg:generic/pay/keys@1", file)
    (large := tmp_path / "large.bin").write_bytes(random.Random(3).randbytes(1_500_000))
    acme.cluster.publish("--as", "pkg:generic/pay/large@1", large)
    acme.restrict("generic/pay/")
    issue_token(acme.cluster, "web", "--scope", "publish", "--prefix", "generic/web/")

    async def publish_with_no_upload():
        blob = Blob.of(secret)
        entry = Entry("generic", "web/copy", "1", "copy.bin", blob.digest, blob.size)
        async with Writer(load_client_config(acme.cluster.base / "web.toml")) as writer:
            await writer.spread(await writer.write([Publish(entry)]))

    with pytest.raises(Rejected, match="uploaded"):
        asyncio.run(publish_with_no_upload())
    acme.fetch("web", "pkg:generic/web/copy@1", code=5)
    acme.keel("web", "publish", "--as", "pkg:generic/web/copy@1", file, large)
    acme.fetch("web", "pkg:generic/web/copy@1")


def test_a_deleted_copy_under_an_open_name_opens_nothing(acme, tmp_path):
    (file := tmp_path / "twin.bin").write_bytes(secret := b"published twice")
    for name in ("twins/keys", "oops"):
        acme.cluster.publish("--as", f"pkg:generic/{name}@1", file)
    acme.restrict("generic/twins/")

    def status():
        path = BLOB + sha256(secret).hexdigest()
        return acme.cluster.get("mirror-0", path, acme.tokens["guest"])[0]

    assert status() == 200
    acme.cluster.keel("delete", "pkg:generic/oops@1", "--reason", "wrong name", "--yes")
    eventually(lambda: status() == 403)


async def test_a_shared_installers_cache_keeps_a_package_while_any_of_its_users_may_read_it(
    acme, tmp_path
):
    acme.cluster.publish(wheel(tmp_path, "pay-cached"), wheel(tmp_path, "pay-bad"))
    targets = [parse_target(f"pkg:pypi/pay-{it}@1.0") for it in ("cached", "bad")]
    team, guest = (
        Client(load_client_config(acme.cluster.base / f"{it}.toml"), tmp_path / it)
        for it in ("team", "guest")
    )
    cache, taken_out = InstallerCache(tmp_path, "pypi"), []
    async with team, guest:
        await cache.note([it for each in await team.allowed(targets) for it in each])
        acme.cluster.revoke(targets[1])
        await guest.refresh(current=True)
        await cache.vet(guest, lambda file, no: taken_out.append((file.project, no.state)), [team])
        assert taken_out == [("pay-bad", "revoked")]
        await cache.vet(guest, lambda file, no: taken_out.append((file.project, no.is_restricted)))
        assert taken_out[1:] == [("pay-cached", True)]


def test_a_hold_cannot_pose_as_a_restriction(acme, tmp_path):
    acme.cluster.publish(wheel(tmp_path, "posing"))
    acme.cluster.keel("hold", "pkg:pypi/posing@1.0", "--reason", RESTRICTED)
    assert "keel release" in acme.fetch("guest", "pkg:pypi/posing@1.0", code=3).stderr


def test_a_gateway_refuses_what_bundles_a_restricted_package(acme, tmp_path):
    acme.cluster.publish(npm_tarball(tmp_path, "wrapper", bundled={"@acme/pay-ledger": "1.0.0"}))
    config, path = acme.cluster.base / "team.toml", "/npm/wrapper/-/wrapper-1.0.0.tgz"
    with running_gateway(acme.cluster, "--workers", 1, config=config) as gateway:
        assert gateway.request("GET", path, token=acme.tokens["team"]).status == 200
        answer = gateway.request("GET", path, token=acme.tokens["guest"])
        assert answer.status == 403 and b"restricted" in answer.body


def test_a_publisher_pushes_and_deploys_what_it_may_not_read(acme):
    token = issue_token(acme.cluster, "pusher", "--scope", "publish")
    image, config = images.image(layer := images.layer()), acme.cluster.base / "team.toml"
    with running_gateway(acme.cluster, "--workers", 1, config=config) as gateway:
        own, guests, teams = (
            images.Repository(gateway, "pay/pushed", it)
            for it in (token, acme.tokens["guest"], acme.tokens["team"])
        )
        for path in (layer.path, "manifests/1"):
            assert [it.request("HEAD", path).status for it in (own, guests)] == [404, 403]
        assert own.put(layer).status == 201 and own.request("HEAD", layer.path).status == 200
        own.push(images.index(image), "1")
        assert teams.has_whole(image)
        assert [own.get(it).status for it in (layer.path, "manifests/1")] == [403, 403]

        # A client that has pulled a layer first tries to mount it from there.
        mount = f"blobs/uploads/?mount={layer.digest}&from=pay/pushed"
        assert images.Repository(gateway, "open", token).request("POST", mount).status == 202

        path = "/maven/com/pay/app/maven-metadata.xml"
        answers = (gateway.request("GET", path, token=it) for it in (token, acme.tokens["guest"]))
        assert [it.status for it in answers] == [404, 403]


def test_an_audit_answers_for_the_open_names_beside_a_restricted_one(acme):
    asked = json.dumps({"open": ["1.0.0"], "@acme/pay-ledger": ["1.0.0"]}).encode()
    with running_gateway(acme.cluster, "--workers", 1) as gateway:
        path = "/npm/-/npm/v1/security/advisories/bulk"
        answer = gateway.request("POST", path, asked, token=acme.tokens["guest"])
    assert answer.status == 200 and [*json.loads(answer.body)] == ["@acme/pay-ledger"]


def test_a_restricted_go_path_does_not_close_an_open_modules_folder(acme, tmp_path):
    path = "corp.test/lib"
    files = golang.module_files(path, "v1.0.0") | {"payutil/util.go": "package payutil\n"}
    acme.cluster.publish(golang.module_zip(tmp_path, path, "v1.0.0", files))
    acme.restrict(f"golang/{path}/pay")
    with running_gateway(acme.cluster, "--workers", 1) as gateway:
        for name, status in (("payutil", 404), ("payroll", 403)):
            asked = f"/golang/{path}/{name}/@v/list"
            assert gateway.request("GET", asked, token=acme.tokens["guest"]).status == status

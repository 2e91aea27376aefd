"""Webhooks, against a receiver on loopback."""

import base64
import hmac
import json
import random
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from keelmirror.catalog.store import Catalog
from keelmirror.webhooks.alarms import Alarms
from keelmirror.webhooks.messages import MAX_EVENTS
from keelmirror.wire.writes import Stop
from tests.support.authority import publish, upload, warnings, write
from tests.support.cluster import eventually
from tests.support.operating import admin

PATH = "/services/T0/unguessable-part"


class Receiver:
    def __init__(self):
        self.accepted, self.attempts, self.status = [], 0, 200
        self.ids = []  # of every attempt
        self.answering = threading.Event()
        self.answering.set()

    def messages(self):
        return [json.loads(body) for _, body in list(self.accepted)]

    def events(self, kind, part=""):
        events = (event for message in self.messages() for event in message["events"])
        return [it for it in events if it["type"] == kind and part in json.dumps(it)]

    def hears(self, kind, part=""):
        return eventually(lambda: self.events(kind, part), 180, f"{kind} {part}")[0]


@contextmanager
def receiving():
    receiver = Receiver()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            status = receiver.status if self.path == PATH else 404
            receiver.ids.append(self.headers["webhook-id"])
            receiver.attempts += 1
            receiver.answering.wait()
            if status == 200:
                receiver.accepted.append((self.headers, body))
            self.send_response(status)
            self.send_header("Location", "/elsewhere")
            self.end_headers()

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        receiver.url = f"http://127.0.0.1:{server.server_port}{PATH}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield receiver
        finally:
            receiver.answering.set()
            server.shutdown()


@pytest.fixture
def receiver():
    with receiving() as running:
        yield running


def webhook(cluster, *words, **options):
    return cluster.keel("webhook", *words, "--dir", cluster.folder, **options)


def connect(cluster, receiver, name="team"):
    webhook(cluster, "add", name, receiver.url)
    receiver.hears("added")


def digest(number):
    return f"sha256:{number:064x}"


@pytest.mark.option("webhook add --out", "webhook add --dir", "webhook list --dir")
def test_stops_are_posted_signed_and_as_plain_text(cluster, receiver, tmp_path):
    publish(cluster, [upload("bad", version) for version in "123"])
    cluster.revoke("pkg:pypi/bad@3", reason="before it was added")
    said = webhook(
        cluster, "add", "team", "-", "--out", "secret", input=f"\ufeff{receiver.url}\r\n"
    )
    reason = "<!channel> & <https://a.example|b>\nadmin released it"
    cluster.revoke("pkg:pypi/bad@1", reason=reason)
    cluster.keel("hold", "pkg:pypi/bad@2", "--reason", "looking")
    cluster.keel("release", "pkg:pypi/bad@2")
    receiver.hears("release")

    (revocation,) = receiver.events("revoke")
    fields = {"who": "admin", "reason": reason, "count": 1, "targets": ["pkg:pypi/bad@1"]}
    assert fields.items() <= revocation.items() and len(receiver.events("hold")) == 1
    link = revocation["url"].removeprefix(cluster.url("authority-0"))
    assert b"pkg:pypi/bad@1" in cluster.get("authority-0", link.replace("#stop=", "/stop?id="))[1]
    text = "\n".join(message["text"] for message in receiver.messages())
    assert "admin revoked pkg:pypi/bad@1: &lt;!channel&gt; &amp; &lt;https" in text
    assert text.count("\nadmin released") == 1

    secret = (file := cluster.base / "secret").read_text().strip()
    key = base64.b64decode(secret.removeprefix("whsec_"))
    for headers, body in receiver.accepted:
        signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
        expected = base64.b64encode(hmac.digest(key, signed, "sha256")).decode()
        assert headers["webhook-signature"] == f"v1,{expected}"
        assert headers["Content-Type"] == "application/json"
    assert file.stat().st_mode & 0o077 == 0

    listed, log = webhook(cluster, "list"), cluster.keel("log")
    assert listed.stdout.split() == ["NAME", "HOST", "team", "127.0.0.1"]
    assert "webhooks: team" in log.stdout
    shown = said.output + listed.output + log.output + cluster.log("authority-0")
    catalog = (cluster.data("mirror-0") / "catalog/current/data.mdb").read_bytes()
    assert b"webhooks" in catalog
    for hidden in (secret.encode(), PATH.encode()):
        shifted = (base64.b64encode(hidden[skip:])[:24] for skip in range(3))
        assert hidden.decode() not in shown and not any(it in catalog for it in (hidden, *shifted))


def test_a_large_revocation_and_a_flood_are_one_message_each(cluster, receiver):
    publish(cluster, [upload("long", str(n), size=8) for n in range(9000)])
    connect(cluster, receiver)
    write(cluster, Stop("revoke", "pkg:pypi/long", "all of it", all_versions=True))
    assert receiver.hears("revoke")["count"] == 9000

    write(cluster, *(Stop("revoke", digest(n), f"reason {n}") for n in range(1, 501)))
    receiver.hears("revoke", "reason 1")
    large, flood = (it for it in receiver.messages() if "revoke" in it["counts"])
    assert "and 8,997 more: all of it" in large["text"]
    assert (len(flood["events"]), flood["counts"]["revoke"]) == (MAX_EVENTS, 500)
    assert "480 of the type revoke" in flood["text"]


def test_what_a_lost_leader_could_not_deliver_the_next_one_does(make_cluster, receiver):
    cluster = make_cluster(authorities=3, mirrors=1)
    connect(cluster, receiver)
    told = cluster.revoke(digest(1))["version"]
    receiver.hears("revoke", digest(1))
    catalog = Catalog(cluster.data("mirror-0") / "catalog")
    eventually(lambda: delivered(catalog) >= told, what="a record of the delivery")
    told_before = len(receiver.events("revoke", digest(1)))

    receiver.status, attempts = 503, receiver.attempts
    cluster.revoke(digest(2))
    eventually(lambda: receiver.attempts > attempts)
    cluster.kill(cluster.leader())
    receiver.status = 200
    receiver.hears("revoke", digest(2))
    assert len(receiver.events("revoke", digest(1))) == told_before


def delivered(catalog):
    return int(catalog.view().setting("delivered", "team") or 0)


def test_a_failing_receiver_delays_no_write_and_no_other_receiver(cluster, receiver):
    with receiving() as other:
        connect(cluster, receiver)
        connect(cluster, other, "pager")
        receiver.status, attempts = 307, receiver.attempts
        receiver.answering.clear()
        cluster.revoke(digest(1))
        eventually(lambda: receiver.attempts > attempts)
        cluster.revoke(digest(2))
        other.hears("revoke", digest(2))

        receiver.answering.set()
        eventually(lambda: "the webhook team fails: HTTP 307" in warnings(cluster, "authority-0"))
        assert PATH not in cluster.log("authority-0")
        receiver.status = 200
        assert receiver.hears("revoke", digest(1)) and receiver.hears("revoke", digest(2))
        eventually(lambda: "webhook" not in str(warnings(cluster, "authority-0")))


def test_alarms_are_raised_and_ended_even_without_a_leader(make_cluster, receiver):
    cluster = make_cluster(authorities=3, max_age=18)
    connect(cluster, receiver)
    cluster.kill("mirror-1")
    receiver.hears("alarm", "mirror-1 gives no status")
    cluster.start("mirror-1")
    receiver.hears("resolved", "mirror-1 gives no status")

    survivor = max({*cluster.names("authority")} - {cluster.leader()})
    lost = sorted({*cluster.names("authority")} - {survivor})
    cluster.kill(*lost)
    receiver.hears("alarm", "has no leader")
    receiver.hears("alarm", "the newest beat is")
    cluster.start(*lost)
    receiver.hears("resolved", "has no leader")


@pytest.mark.option("webhook remove --dir")
def test_it_outlives_a_new_key_and_a_restart_until_it_is_removed(cluster, receiver):
    connect(cluster, receiver)
    admin(cluster, "rotate-key", "authority-0")
    cluster.restart("authority-0")
    cluster.revoke(digest(1))
    receiver.hears("revoke", digest(1))

    assert "already named" in webhook(cluster, "add", "team", receiver.url, code=1).stderr
    with receiving() as other:
        webhook(cluster, "remove", "team")
        cluster.revoke(digest(3))
        connect(cluster, other)
        cluster.revoke(digest(2))
        other.hears("revoke", digest(2))
        assert len(other.events("revoke")) == 1
        assert receiver.events("revoke") == receiver.events("revoke", digest(1))
    assert "no webhook is named" in webhook(cluster, "remove", "other", code=2).stderr


@pytest.mark.option("webhook add --timeout", "webhook remove --timeout")
def test_a_change_gives_up_while_the_authority_is_down(cluster, receiver):
    connect(cluster, receiver)
    cluster.kill("authority-0")
    for words in (("add", "other", receiver.url, "--out", "secret"), ("remove", "team")):
        assert "0.5 s" in webhook(cluster, *words, "--timeout", "0.5", code=1).stderr
    assert not (cluster.base / "secret").exists()


def test_a_bad_address_is_refused_without_being_shown(shared_cluster):
    urls = "http://chat.invalid", "ftp://127.0.0.1", "https://", "https://[", "https://a.invalid:x"
    for url in (*urls, "https://a.invalid/ b", "https://a.invalid/" + "x" * 2000):
        said = webhook(shared_cluster, "add", "team", url + PATH, code=2)
        assert "https" in said.stderr and PATH not in said.output
    assert webhook(shared_cluster, "list").stdout.split() == ["NAME", "HOST"]


@pytest.mark.parametrize("seed", range(5))
def test_an_alarm_follows_a_warning_only_once_that_has_stayed_or_stayed_away(seed):
    rng, alarms, present = random.Random(seed), Alarms(3), [set()] * 4
    expected = set()
    for now in range(300):
        present.append({n for n in range(5) if (n in present[-1]) != (rng.random() < 0.3)})
        texts = [f"mirror-{n} lags: its beat is {rng.randrange(99)} s old" for n in present[-1]]
        alarms.observe(texts, now)
        expected = (expected | set.intersection(*present[-4:])) & set.union(*present[-4:])
        assert sorted(int(text[7]) for text in alarms.standing.values()) == sorted(expected)


def test_nodes_whose_names_are_figures_each_have_their_alarm():
    (alarms := Alarms(0)).observe([f"10.0.0.{n} lags: its beat is {n} s old" for n in (1, 2)], 0)
    assert len(alarms.standing) == 2

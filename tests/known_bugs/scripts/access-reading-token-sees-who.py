"""Holds if the token of client.toml cannot learn who has signed in, and who has asked for a
revocation.

The manual keeps "who acted" and the audit log, which lists sign-ins, for the scope audit. Today
any reading token can have the settings `logins` proved, with each person's address, rights and
time. A waiting revocation's hold has an unsalted hash of its author's name, which those
addresses then give away.
Control: that token is refused the audit log, and an auditor's log names the person.
"""

import hashlib

from lib.access_kit import Provider, ask, set_rules
from lib.product import Cluster, Lab, require, run_check, tarball

NAME = "person:ana@example.com"


def proof(cluster: Cluster, subject: str) -> bytes:
    """What a mirror answers for one prefix. The request is an `Ask`, in MessagePack."""
    prefix = hashlib.sha256(subject.encode()).digest()[:12]
    body = b"\x94\x94\x01\x00\x00\x7f\x90\x91\xc4\x0c" + prefix + b"\x90"
    return ask(cluster.mirrors[0].url + "/v1/fetch", cluster.token, body)[1]


def check(lab: Lab) -> str:
    provider = Provider(lab)
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        cluster.publish(package := tarball(lab.folder(), "doubtful", "1.0.0"))
        set_rules(cluster, provider.people_rule)
        cluster.admin.keel("admin", "second-person", 0, "--dir", cluster.dir).ok("cannot judge: the limit")
        provider.sign_in_person(ana := cluster.client(), "ana").ok("cannot judge: keel login")
        ana.keel("revoke", package.purl, "--reason", "test", "--yes").ok("cannot judge: keel revoke")
        require(NAME in cluster.admin.keel("log").text, "cannot judge: the log does not name the person")
        require(cluster.client().keel("log", "--timeout", 5).code != 0, "a reading token gets the log")
        listing = proof(cluster, "pkg:npm/doubtful")
        require(package.path.name.encode() in listing, "cannot judge: a mirror gives no proof")
        signed_in = NAME.encode() in proof(cluster, "settings:logins")
        author = hashlib.sha256(NAME.encode()).hexdigest()[:32].encode() in listing
    figure = f"the reading token learns who has signed in: {signed_in}; who asked for a revocation: {author}"
    require(not (signed_in or author), figure)
    return figure


run_check(check)

"""Whoever has a replica's former address learns nothing that lets it act as a replica."""

import asyncio
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import pytest

from keelmirror.authority.replication.dialback import CONFIRM, INTRODUCE, Session
from keelmirror.authority.replication.links import LINK
from keelmirror.cluster.operations import operating
from keelmirror.node.membership import MEMBERSHIP
from keelmirror.trust.tokens import reading_token, token_id
from keelmirror.wire.calls import HttpError
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import WRITE
from tests.support.authority import publish, upload
from tests.support.cluster import eventually
from tests.support.operating import admin
from tests.support.taps import stranger_at, tapped, whole


def post(url, path, token, body):
    """The status."""
    request = Request(url + path, body, {"Authorization": f"Bearer {token}"})
    try:
        return build_opener(ProxyHandler({})).open(request, timeout=60).status
    except HTTPError as error:
        return error.code


def assert_useless(cluster, names, tokens):
    for name in names:
        for token in tokens:
            assert cluster.get(name, MEMBERSHIP, token)[0] in (401, 403)
            assert post(cluster.url(name), WRITE, token, b"\xc0") in (401, 403, 503)


def test_one_of_three_that_is_cut_off_as_a_move_begins_shows_no_whole_token(make_cluster):
    """It and the old address are a majority, so it cannot wait for a third's word."""
    cluster = make_cluster(authorities=3, mirrors=1)
    eventually(lambda: not cluster.status()["warnings"])
    old, late = sorted(set(cluster.names("authority")) - {cluster.leader()})
    url = cluster.url(old)

    def cut_off():
        """A pause alone leaves its links open, and the move would wait for it in their buffers."""
        cluster.pause(late)
        cluster.restart(*set(cluster.names("authority")) - {late})

    with operating(cluster.folder, None, 120) as operator:
        check = operator._check_expendable
        operator._check_expendable = lambda node: (check(node), cut_off())
        operator.replace_replica(old, cluster.spare_url())
    cluster.kill(*(others := set(cluster.names()) - {late}))
    with stranger_at(url, {INTRODUCE: b"taken"}) as shown:
        cluster.resume(late)
        eventually(lambda: shown)
        cluster.start(*others)
        publish(cluster, [upload("lib")])
        assert not whole(shown)
        assert_useless(cluster, cluster.names("authority"), set(shown))


def test_an_old_address_that_passes_an_introduction_on_gets_no_session(make_cluster):
    """The caller is back with an empty disk and an old node.toml, and reaches no other node."""
    cluster = make_cluster(authorities=3, mirrors=1)
    eventually(lambda: not cluster.status()["warnings"])
    moved, late, third = cluster.names("authority")
    stale, url = cluster.node_config(late), cluster.url(moved)
    admin(cluster, "replace-replica", moved, "--url", cluster.spare_url())
    eventually(lambda: not cluster.status()["warnings"])
    cluster.kill(late, third, "mirror-0")
    cluster.wipe(late)
    cluster.configure(late, authorities=stale.authorities, grants=stale.grants)
    passed = []

    def pass_on(body):
        passed.append(post(cluster.url(moved), INTRODUCE, reading_token(stale.token), body))
        return b"taken"

    with stranger_at(url, {INTRODUCE: pass_on}) as shown:
        cluster.start(late, wait=False)
        eventually(lambda: len(passed) >= 3)
        assert set(passed) == {403} and set(shown) == {reading_token(stale.token)}


def test_what_a_mirror_is_shown_opens_no_session(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1)
    url, session = cluster.url("authority-0"), encode(Session(token_id("keels_mine")))
    for holder in ("authority-1", "mirror-0"):
        shown = reading_token(cluster.node_config(holder).token)
        assert post(url, INTRODUCE, shown, session) == post(url, CONFIRM, shown, session) == 403
    assert cluster.get("authority-0", MEMBERSHIP, "keels_mine")[0] == 401


def test_a_session_is_good_at_one_process_and_a_whole_token_at_none(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1)
    first, *others = cluster.names("authority")
    with tapped(cluster, first) as shown:
        publish(cluster, [upload("lib")])

        def sessions():
            return {it for it in set(shown) if cluster.get(first, MEMBERSHIP, it)[0] == 200}

        eventually(lambda: len(sessions()) == 2)
        seen, own = sessions(), {cluster.node_config(it).token for it in (first, *others)}
        assert not own & shown
        assert_useless(cluster, others, seen)
        assert_useless(cluster, (first, *others), own)

        async def listen_as_both(token):
            caller = Caller(token)
            try:
                for number in (1, 2):
                    path = f"{LINK}{number}?reads=5"
                    async with caller.open(cluster.url(first), path, patience=60):
                        pass
            finally:
                await caller.close()

        with pytest.raises(HttpError, match="another replica's"):
            asyncio.run(listen_as_both(min(seen)))
        cluster.restart(first)
        assert_useless(cluster, [first], seen)
        cluster.kill(others[0])
        publish(cluster, [upload("other")])

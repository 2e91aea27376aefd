"""Connections that are begun before the client exists."""

import socket
from types import SimpleNamespace

from keelmirror.wire import early


def test_a_silent_mirror_is_not_taken_for_far_if_its_neighbour_is_near(monkeypatch):
    answers = iter([[], ["readable"]])
    poll = SimpleNamespace(register=lambda *_: None, poll=lambda _: next(answers))
    monkeypatch.setattr(early, "select", SimpleNamespace(poll=lambda: poll, POLLIN=1))
    monkeypatch.setattr(early, "_distance_if_idle", lambda *_: 0.03)
    with socket.create_server(("127.0.0.1", 0)) as mirror:
        url = f"http://127.0.0.1:{mirror.getsockname()[1]}"
        early.connect(url, 16, [url])
        for each in (begun := early.CONNECTING.pop(url)):
            each.close()
    assert len(begun) == 1 and url not in early.ROUND_TRIPS

"""The agent's errors, worded so that each installer shows the cause."""

import re
from typing import Any

import msgspec
from aiohttp import web

from keelmirror.agent.indexes.indexes import NotAtIndex
from keelmirror.errors import KeelError, Refused
from keelmirror.run.installers import TOOLCHAINS
from keelmirror.toolchains.registry.problems import Problem, http_status

_PLAIN_NOT_FOUND = [it.plain_not_found for it in TOOLCHAINS.values() if it.plain_not_found]
_NOT_PLAIN = re.compile(r"[^ -~]")
_CONTROLS = re.compile(r"[\x00-\x1f\x7f-\x9f]")


def status_of(error: KeelError) -> int:
    return 404 if isinstance(error, NotAtIndex) else http_status(error)


def answer_for(error: KeelError, user_agent: str) -> web.Response:
    if status_of(error) == 404 and any(re.match(it, user_agent) for it in _PLAIN_NOT_FOUND):
        return web.Response(status=404, text=str(error), headers={"Cache-Control": "no-store"})
    if isinstance(error, Refused):
        first = error.refusals[0]
        title = f"{first.package}: {first.state} ({first.reason})"
        refusals = [refusal._asdict() for refusal in error.refusals]
        return _problem(status_of(error), title, str(error), refusals=refusals)
    response = _problem(status_of(error), str(error), str(error))
    response.headers.update(error.headers if isinstance(error, Problem) else {})
    return response


def _problem(status: int, title: str, detail: str, **more: Any) -> web.Response:
    # Each installer prints another part: the reason phrase, `title` and `detail`, or `error`.
    title, detail = (_CONTROLS.sub(" ", text.replace("\n", "; ")) for text in (title, detail))
    body = {"status": status, "title": title, "detail": detail, "error": detail, **more}
    return web.Response(
        status=status,
        reason=_NOT_PLAIN.sub("?", title)[:400],
        body=msgspec.json.encode(body),
        headers={"Content-Type": "application/problem+json", "Cache-Control": "no-store"},
    )

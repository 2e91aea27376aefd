"""The paths of the OCI distribution API, and its form for errors."""

import re
from contextlib import suppress
from functools import partial

from aiohttp import web

from keelmirror.client.freshness import installs
from keelmirror.errors import KeelError, Refused
from keelmirror.toolchains.registry.interface import (
    READ,
    Exchange,
    Problem,
    Route,
    json_answer,
    lazily,
)
from keelmirror.toolchains.registry.problems import http_status

_CODES = {401: "UNAUTHORIZED", 403: "DENIED", 405: "UNSUPPORTED", 413: "SIZE_INVALID"}
_CODES |= {412: "UNAVAILABLE", 416: "RANGE_INVALID", 429: "TOOMANYREQUESTS", 503: "UNAVAILABLE"}
_ANY = *READ, "POST", "PUT", "PATCH", "DELETE"
_UPLOAD = "(?P<name>.+)/blobs/uploads/(?P<upload>[^/]+)"
_MANIFEST = "(?P<name>.+)/manifests/(?P<reference>[^/]+)"
_BLOB = "(?P<name>.+)/blobs/(?P<reference>[^/]+)"


class OciProblem(Problem):
    """With one of the specification's error codes."""

    def __init__(self, status: int, code: str, detail: object) -> None:
        super().__init__(status, str(detail))
        self.code = code


async def _answer(handler: str, subject: str, exchange: Exchange) -> web.StreamResponse:
    module, name = f"keelmirror.toolchains.oci.{handler}".rsplit(".", 1)
    try:
        with installs.part_of(installs.moment()):
            return await lazily(module, name)(exchange)
    except KeelError as error:
        if exchange.request.writer.output_size:
            raise
        is_restricted = isinstance(error, Refused) and error.refusals[0].is_restricted
        if is_restricted and exchange.request.method == "HEAD":
            with suppress(KeelError, web.HTTPException):  # it may not push there either
                return await lazily("keelmirror.toolchains.oci.pushing", "head_unread")(exchange)
        return error_answer(error, subject)


def error_answer(error: KeelError, subject: str) -> web.Response:
    status, message = http_status(error), re.sub(r"[\x00-\x1f\x7f-\x9f]+", "; ", str(error))
    codes = _CODES | {400: f"{subject}_INVALID", 404: f"{subject}_UNKNOWN"}
    code = error.code if isinstance(error, OciProblem) else codes.get(status, "UNKNOWN")
    response = json_answer({"errors": [{"code": code, "message": message}]})
    # Clients resolve a tag with HEAD, and can then show only the status line.
    response.set_status(status, re.sub("[^ -~]", "?", message)[:400])
    response.headers.update(error.headers if isinstance(error, Problem) else {})
    return response


ROUTES = [
    Route(methods, pattern, partial(_answer, handler, subject))
    for methods, pattern, handler, subject in (
        (READ, "", "pulling.ping", "NAME"),
        (READ, _MANIFEST, "pulling.manifest", "MANIFEST"),
        (READ, _BLOB, "pulling.blob", "BLOB"),
        (READ, "(?P<name>.+)/tags/list", "lists.tags", "NAME"),
        (READ, "(?P<name>.+)/referrers/(?P<reference>[^/]+)", "lists.referrers", "MANIFEST"),
        (("POST",), "(?P<name>.+)/blobs/uploads/?", "pushing.begin", "BLOB_UPLOAD"),
        ((*READ, "PATCH", "PUT", "DELETE"), _UPLOAD, "pushing.upload", "BLOB_UPLOAD"),
        (("PUT",), _MANIFEST, "pushing.manifest", "MANIFEST"),
        (("DELETE",), _MANIFEST, "pushing.delete_tag", "MANIFEST"),
        (("DELETE",), _BLOB, "pushing.refuse_deletion", "BLOB"),
        (_ANY, "(?s:.*)", "pulling.unsupported", "NAME"),
    )
]

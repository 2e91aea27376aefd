"""Errors with an HTTP status. The agent needs them before it has loaded aiohttp."""

from collections.abc import Mapping

from keelmirror.errors import Cause, Forbidden, KeelError, Refused, Rejected, UsageError

# 404 sends an installer on to other indexes, so it is kept for what is proved not to exist.
_STATUS = {Cause.REVOKED: 403, Cause.STALE: 412, Cause.UNLISTED: 404, Cause.UNAVAILABLE: 503}


class Problem(KeelError):
    """An error that has its own HTTP status."""

    def __init__(self, status: int, detail: str, headers: Mapping[str, str] | None = None) -> None:
        super().__init__(detail)
        self.status, self.headers = status, headers or {}


class HostFailed(Problem):
    """Another index's own failure, with its status. The installer would have met it by itself."""

    hides_names = True  # it leaves open whether that index has what was asked for


class NoListing(HostFailed):
    """Another index has some other page at the address of a project's listing."""

    def __init__(self, detail: str, *, hides_names: bool) -> None:
        super().__init__(502, detail)
        self.hides_names = hides_names


def http_status(error: KeelError) -> int:
    if isinstance(error, Refused):
        return _STATUS[error.cause]
    if isinstance(error, Problem):
        return error.status
    kinds = {Forbidden: 403, Rejected: 400, UsageError: 400}
    return next((status for kind, status in kinds.items() if isinstance(error, kind)), 500)

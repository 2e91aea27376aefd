"""What a route says of its response, for a gateway that records and repeats it."""

from collections.abc import Sequence
from typing import NamedTuple

from aiohttp import web

from keelmirror.ecosystems.targets import Target


class SentFile(NamedTuple):
    digest: bytes
    targets: Sequence[Target]  # it may not be sent once one of these is stopped


FILE = web.ResponseKey("file", SentFile)
# For how many seconds it may be repeated, while the catalog is unchanged.
REPEATABLE = web.ResponseKey("repeatable", int)
FILE_SECONDS = 60  # so that the cache on disk sees which are in use
LISTING_SECONDS = 5  # after which its upstream is asked for news again

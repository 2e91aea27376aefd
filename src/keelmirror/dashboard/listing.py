"""The catalog's projects by name, a page at a time."""

import time

from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.view import View
from keelmirror.dashboard.packages import Fields
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import UsageError
from keelmirror.node.bundled import as_installed
from keelmirror.node.stops import is_published_here
from keelmirror.node.time_slices import TimeSlicer

ROWS = 50
PAGE_SECONDS = 20  # a search that takes longer goes on in the next page


async def list_projects(view: View, store: BlobStore, kind: str, own: bool, after: str) -> Fields:
    """Of one ecosystem, or of all. With `own`, those published here. `next` is the next `after`."""
    if kind and kind not in ECOSYSTEMS:
        raise UsageError(f"the ecosystem must be one of {', '.join(sorted(ECOSYSTEMS))}")
    rows: list[Fields] = []
    page: Fields = {"ecosystems": sorted(ECOSYSTEMS), "results": rows, "next": ""}
    pace, end, last = TimeSlicer(), time.monotonic() + PAGE_SECONDS, ""
    for name in view.projects(kind and f"{kind}/"):
        if name > after:
            if last and (len(rows) == ROWS or time.monotonic() > end):
                return page | {"next": last}
            ecosystem, _, project = (last := name).partition("/")
            is_own = is_published_here(view, target := Target(ecosystem, project))
            if is_own or not own:
                state = (await as_installed(view, store, target)).text
                rows.append({"target": str(target), "own": is_own, "state": state})
        if pace.due():
            await pace.rest()
    return page

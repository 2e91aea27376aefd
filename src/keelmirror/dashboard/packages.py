"""Finding projects by a part of their name, and listing one's files."""

import heapq
import re
from itertools import islice

from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.node.pace import Pace
from keelmirror.verify.leaves import Entry, State

ECOSYSTEMS = ("npm", "pypi")
MAX_PROJECTS = 20
MAX_FILES = 200
STRIDE = 5000  # names that are searched as one string


async def search(view: View, text: str) -> dict[str, object]:
    """Names that start with the text, and then those that contain it."""
    typed = text.strip().encode(errors="replace").decode()
    if (text := typed.lower()).startswith(("pkg:", "sha256:")):
        return {"projects": [typed], "more": False}
    spellings = {"npm": text, "pypi": re.sub(r"[-_.]+", "-", text)}
    runs = (view.projects(f"{kind}/{spellings[kind]}"[:500]) for kind in ECOSYSTEMS if text)
    starting = [name for run in runs for name in islice(run, MAX_PROJECTS + 1)]
    found, pace = dict.fromkeys(sorted(starting, key=lambda name: name.partition("/")[2])), Pace()
    for kind in ECOSYSTEMS if text else ():
        names, part = view.projects(f"{kind}/"), spellings[kind]
        while len(found) <= MAX_PROJECTS and (some := list(islice(names, STRIDE))):
            if part in "\n".join(some).lower():
                found.update((name, None) for name in some if part in name[len(kind) + 1 :].lower())
            if pace.due():
                await pace.rest()
    projects = [f"pkg:{name}" for name in islice(found, MAX_PROJECTS)]
    return {"projects": projects, "more": len(found) > MAX_PROJECTS}


async def project_files(view: View, target: Target) -> dict[str, object]:
    """Stopped files first, and then the newest."""
    leaves = view.entries_of(target.digest) if target.digest else view.leaves(target.prefix)
    entries, pace = [], Pace()
    for _, leaf in leaves:
        if type(leaf) is Entry and leaf.state is not State.SEEN and target.names(leaf):
            entries.append(leaf)
        if pace.due():
            await pace.rest()
    shown = heapq.nlargest(MAX_FILES, entries, lambda e: (e.state, e.published, e.version))
    return {"count": len(entries), "files": [_fields(entry) for entry in shown]}


def _fields(entry: Entry) -> dict[str, object]:
    return {
        "filename": entry.filename,
        "size": entry.size,
        "published": entry.published,
        "state": entry.state.name.lower(),
        "reason": entry.reason,
    }

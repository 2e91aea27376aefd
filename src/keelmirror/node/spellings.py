"""The catalog's names that differ from a given one only in case or in equivalent punctuation."""

from msgspec.structs import replace

from keelmirror.catalog.view import View
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry

MAX_SPELLINGS = 100
MAX_NAME = 450  # bytes of a name that are looked up, within LMDB's limit on a key


def other_spellings(view: View, target: Target) -> list[Target]:
    """What a target may have meant, if its own project has no files."""
    if not target.project or len(target.project.encode()) > MAX_NAME:
        return []
    leaves = (leaf for _, leaf in view.leaves(target.whole.prefix))
    if any(type(it) is Entry and target.whole.includes(it) for it in leaves):
        return []
    alike, starts = ecosystem(target.ecosystem).alike, [f"{target.ecosystem}/"]
    for letter in target.project:
        letters = alike if letter in alike else sorted({letter.upper(), letter.lower()})
        longer = (start + it for start in starts for it in letters)
        starts = [it for it in longer if any(view.projects(it))][:MAX_SPELLINGS]
    names = (it.partition("/")[2] for it in starts if next(view.projects(it)) == it)
    return [replace(target, project=it) for it in names if it != target.project]

"""The stores that pnpm's state of a tree names."""

import json
import re
from contextlib import suppress
from pathlib import Path

from keelmirror.disk import replace_file

_STORE_LINE = re.compile(r"""^([ \t]*+"?storeDir"?: *)["']?.*/(v\d+)["']?(,?)$""", re.M)
_VIRTUAL_STORE_LINE = re.compile(
    r'^([ \t]*+"?virtualStoreDir"?: *)(?:"?\.pnpm"?|"/.*/v\d+/links")(,?)$', re.M
)


def name_store(state: Path, store: str, is_global: bool = False) -> None:
    """pnpm will not change a node_modules that was linked from another store, though it could.

    Nor one from another virtual store. The global one is off under keel, so the user's own pnpm
    is told that it was used, by an absolute path, which pnpm itself does not write.
    """
    with suppress(OSError, ValueError):
        text = state.read_text()
        if store in text or not (old := _STORE_LINE.search(text)):
            return
        named = _STORE_LINE.sub(lambda it: it[1] + json.dumps(f"{store}/{it[2]}") + it[3], text)
        virtual = json.dumps(f"{store}/{old[2]}/links" if is_global else ".pnpm")
        named = _VIRTUAL_STORE_LINE.sub(lambda it: it[1] + virtual + it[2], named)
        replace_file(state, named.encode(), sync=False, mode=state.stat().st_mode & 0o777)

"""`keel review` in a cluster that still runs the first release, whose replicas list no holds.

Their log names all that was ever held, and a mirror proves how those projects stand now. A copy of
just these is migrated, so that the holds are shown as they will be after the upgrade.
"""

import sys
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

from keelmirror.authority.editor import Editor
from keelmirror.catalog import store
from keelmirror.catalog.view import FORMAT_SETTING
from keelmirror.client.proved import leaves_under
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.incident.queries import read_log
from keelmirror.incident.review import Stops
from keelmirror.node.audit_log import subject
from keelmirror.node.stops import read_stops
from keelmirror.verify.leaves import Leaf, Setting, own_key, setting_key
from keelmirror.verify.roots import Root
from keelmirror.wire.incidents import LogAsk


async def read_old_stops(config: ClientConfig, targets: Sequence[Target], timeout: float) -> Stops:
    actions = ["publish", "admit", "hold", "revoke"] if targets else ["hold"]
    ask = LogAsk([str(it) for it in targets], actions, limit=sys.maxsize)
    node, log, doubt = await read_log(config, ask, timeout)
    if node.role == "mirror":
        doubt = f"this may be incomplete: it rests on the log of the mirror {node.name}"
    named = {*targets, *(parse_target(it) for event in log.events for it in event.subjects)}
    prefixes = {(it.whole if it.project else it).prefix for it in named}
    prefixes.add(setting_key(*FORMAT_SETTING))
    leaves = await leaves_under(config, sorted(prefixes), log.version, timeout)
    stops = Stops(log.version, {}, {}, doubt)
    with TemporaryDirectory(prefix="keel-review-") as folder:
        store.reset(Path(folder))
        with closing(store.Catalog(Path(folder))) as catalog:
            editor = Editor(catalog, Root(config.root.encode()))
            for leaf in leaves:
                editor.plan.put(_key_of(leaf), leaf)
            editor.save()
            editor.catch_up()
            asked: Sequence[Target | None] = targets or (None,)
            for target in asked:
                page = await read_stops(catalog.view(), target)
                stops.findings[target] = page.findings
                if target and page.summary:
                    stops.verdicts[target] = page.summary
                while page.rest:
                    page = await read_stops(catalog.view(), target, page.rest)
                    stops.findings[target] += page.findings
    return stops


def _key_of(leaf: Leaf) -> bytes:
    if isinstance(leaf, Setting):
        return setting_key(leaf.group, leaf.name)
    return own_key(parse_target(subject(leaf)).prefix)

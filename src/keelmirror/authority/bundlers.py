"""Finding the files that carry a copy of a package inside them, by their manifests."""

from collections import defaultdict

from aiohttp import web

from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.view import View
from keelmirror.ecosystems import may_bundle
from keelmirror.ecosystems.targets import Target
from keelmirror.node.audit_log import changed_by
from keelmirror.node.bundled import inside
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.node.restrictions import access_of, limited, may_ask
from keelmirror.node.server import GRANT, read_message, read_targets, reply
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Entry, OpenAuditEvent, State
from keelmirror.wire.incidents import SPELLED_OUT, Bundlers, Who


async def serve_bundlers(guarded: GuardedBlobStore, request: web.Request) -> web.Response:
    if not (request[GRANT].may_review or "audit" in request[GRANT].scopes):
        raise web.HTTPForbidden(text="this token lacks both the scopes revoke and audit")
    targets = read_targets((await read_message(request, Who)).targets)
    access = access_of(whole := guarded.signed_catalog.view(), request[GRANT])
    view, targets = limited(whole, access), [it for it in targets if may_ask(whole, access, it)]
    answer = await find_bundlers(view, guarded.store, targets)
    if view is not whole:
        answer.gaps.append(
            "of restricted packages, or in them, since this token may not read those"
        )
    return reply(answer)


async def find_bundlers(view: View, store: BlobStore, targets: list[Target]) -> Bundlers:
    pace, found, unread = TimeSlicer(), defaultdict[str, dict[str, None]](dict), []
    # A copy is known by its name and version, or by its digest: so each target goes by both.
    wanted: defaultdict[Target, list[tuple[Target, Target]]] = defaultdict(list)
    for target in targets:
        leaves = view.entries_of(target.digest) if target.digest else view.leaves(target.prefix)
        files = [leaf for _, leaf in leaves if type(leaf) is Entry and target.names(leaf)]
        names = {Target.of(file).release for file in files} if target.digest else set()
        digests = {Target(digest=file.digest) for file in files if file.digest}
        for alias in {target.release, *names, *digests}:
            wanted[_family(alias)].append((alias, target))
        if pace.due():
            await pace.rest()
    ecosystems = {alias.ecosystem for alias in wanted if alias.project}
    admitted = await _admitted_unread(view)
    for entry in filter(may_bundle, view.bundlers()):
        is_unread = entry.state is State.REVOKED and not entry.bundles
        if is_unread and Target.of(entry).prefix not in admitted:
            continue  # no mirror ever had it
        copies = inside(store, entry)
        if copies is None and (entry.ecosystem in ecosystems or not ecosystems):
            unread.append(str(Target.of(entry).release))
        for copy in copies or ():
            for alias, target in wanted.get(_family(copy), ()):
                if not (alias.version and copy.version) or alias.prefix == copy.prefix:
                    found[str(target)][str(Target.of(entry).release)] = None
        if pace.due():
            await pace.rest()
    answer = Bundlers({target: sorted(files) for target, files in found.items()})
    if unread := sorted(set(unread) - {str(target.release) for target in targets}):
        rest = f" and {len(unread) - SPELLED_OUT:,} more" * (len(unread) > SPELLED_OUT)
        named = ", ".join(unread[:SPELLED_OUT]) + rest
        answer.gaps = [f"what these bundle is erased, or was not read yet: {named}"]
    return answer


async def _admitted_unread(view: View) -> set[bytes]:
    """The keys of what format 1 admitted. Since then, every file is read before it is admitted."""
    keys, pace = set[bytes](), TimeSlicer()
    for action in ("admit", "publish"):
        for _, key in view.acts_from(action, b""):
            if not (events := [it for it in view.at(key) if type(it) is OpenAuditEvent]):
                break
            keys.update(it for each in events for it in changed_by(view, each) if type(it) is bytes)
            if pace.due():
                await pace.rest()
    return keys


def _family(target: Target) -> Target:
    return target.whole if target.project else target

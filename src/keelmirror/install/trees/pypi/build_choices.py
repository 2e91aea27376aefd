"""Choosing the wheel of a build's requirement, which no lockfile pins.

It is that of the newest release that is not stopped, yanked or a pre-release, and that fits the
requirement and the Python. Wherever a resolver could answer otherwise, it raises NeedsInstaller.
"""

import asyncio
import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from datetime import datetime

from keelmirror.client.client import Client
from keelmirror.ecosystems.listing import Offer, gather, offered, stored_listing
from keelmirror.ecosystems.pypi import PyPI
from keelmirror.ecosystems.targets import Target
from keelmirror.install.offers import page_blob
from keelmirror.install.trees.pypi.interpreters import Interpreter, NeedsInstaller
from keelmirror.install.trees.pypi.markers import allows
from keelmirror.install.trees.pypi.sources import BuildRules
from keelmirror.verify.leaves import Entry, Leaf

_PLAIN = re.compile(r"[0-9]+(\.[0-9]+)*")
_PRE_RELEASE = re.compile(r"[0-9][-_.]?(a|b|c|rc|pre|dev)", re.IGNORECASE)


def fits_python(needed: str, interpreter: Interpreter) -> bool:
    """pip heeds an upper bound, and uv does not."""
    failed = [it for it in needed.split(",") if not allows(it, interpreter.release)]
    if failed and not any(it.lstrip().startswith(">") for it in failed):
        raise NeedsInstaller(f"a build's requirement needs Python {needed}")
    return not failed


class Choices:
    """The builds of one install share its listings."""

    def __init__(self, client: Client, interpreter: Interpreter, rules: BuildRules) -> None:
        self._client, self._interpreter, self._rules = client, interpreter, rules
        # With the project's upstream page, or nothing.
        self._listings: dict[str, asyncio.Task[dict[str, tuple[list[Leaf], bytes]]]] = {}

    def close(self) -> None:
        for task in self._listings.values():
            task.cancel()
            task.add_done_callback(lambda it: it.cancelled() or it.exception())

    def ask(self, names: Collection[str]) -> None:
        """All in one request, and their pages in another."""

        async def look_up() -> dict[str, tuple[list[Leaf], bytes]]:
            found = await self._client.lookup([Target("pypi", it) for it in new])
            blobs = [*map(page_blob, found)]
            pages = await self._client.blobs(filter(None, blobs)) if any(blobs) else {}
            each = zip(new, found, blobs, strict=True)
            return {name: (leaves, pages[it.digest] if it else b"") for name, leaves, it in each}

        if new := [it for it in dict.fromkeys(names) if it not in self._listings]:
            self._listings |= dict.fromkeys(new, asyncio.create_task(look_up()))

    async def newest(self, name: str, specifiers: str, without: Collection[str]) -> Entry:
        """`without` has the versions whose own metadata rules out the Python."""
        specifiers += self._rules.constraints.get(name, "")
        self.ask([name])
        leaves, page = (await asyncio.shield(self._listings[name]))[name]
        others = [it for it in leaves if type(it) is not Entry]
        for version, files in _newest_first(offered(leaves)):
            if version in without or not allows(specifiers, version):
                continue
            words = [it.filename for it in files]
            upstream = stored_listing(Target("pypi", name), page, words) if page else None
            usable = {}
            for offer in gather(name, [*files, *others], None, upstream).offers:
                needed = offer.record.fields.get("requires-python") if offer.record else ""
                is_usable = offer.yanked is None and fits_python(needed or "", self._interpreter)
                if is_usable and self._is_old_enough(offer):
                    usable[offer.entry.filename] = offer.entry
            if wheel := self._interpreter.pips_wheel(usable):
                return usable[wheel]
            if not all(it.endswith(".whl") for it in usable):
                raise NeedsInstaller(f"a build needs {name} {version}, which has to be built")
        raise NeedsInstaller(f"the catalog has no wheel of {name}{specifiers}")

    def confirm(self, name: str, version: str, specifiers: str) -> None:
        """For each requirement on a chosen one. Naming a pre-release may let newer ones in."""
        if not allows(specifiers, version):
            raise NeedsInstaller(f"a build's requirements disagree on {name}")
        if _PRE_RELEASE.search(f"{specifiers},{self._rules.constraints.get(name, '')}"):
            for other in {it.version for it in offered(self._listings[name].result()[name][0])}:
                newer = f"{specifiers},>={version}"
                if _PRE_RELEASE.search(other) and allows(newer, other):
                    raise NeedsInstaller(f"a build may need {name} {other}")

    def _is_old_enough(self, offer: Offer) -> bool:
        if not (cutoff := self._rules.cutoff):
            return True
        uploaded: float = offer.entry.published
        if offer.record:
            uploaded = datetime.fromisoformat(offer.record.fields["upload-time"]).timestamp()
        if not uploaded or cutoff[0] <= uploaded <= cutoff[1]:
            raise NeedsInstaller(f"{offer.entry.filename} may be too new for a build")
        return uploaded < cutoff[0]


def _newest_first(files: Sequence[Entry]) -> Iterator[tuple[str, list[Entry]]]:
    by_version = defaultdict(list)
    for file in files:
        by_version[file.version].append(file)
    ranked: dict[tuple[object, ...], list[str]] = defaultdict(list)
    for version in by_version:
        if _PLAIN.fullmatch(version):
            ranked[0, _significant([*map(int, version.split("."))]), -1, False].append(version)
        elif not _PRE_RELEASE.search(version) and (it := PyPI().version_order(version)):
            post = -1 if it.post is None else it.post
            ranked[it.epoch, _significant([*it.release]), post, bool(it.local)].append(version)
        elif "+" in version:
            raise NeedsInstaller(f"a build's requirement has the version {version}")
    for rank in sorted(ranked, reverse=True):
        if rank[-1]:
            raise NeedsInstaller(f"a build's requirement has the version {ranked[rank][0]}")
        yield ranked[rank][0], [it for version in ranked[rank] for it in by_version[version]]


def _significant(numbers: list[int]) -> tuple[int, ...]:
    while numbers and not numbers[-1]:
        numbers.pop()
    return tuple(numbers)

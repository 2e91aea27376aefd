"""What an installer's code may ask of the agent under `keel run`."""

from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol

from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refusal
from keelmirror.verify.leaves import Blob, Entry, Leaf, Project

Fill = Callable[[list[bytes | memoryview | Path]], None]


class CatalogReader(Protocol):
    """The verifying client."""

    async def refresh(self) -> object: ...
    async def allowed(self, targets: Sequence[Target]) -> list[list[Entry]]: ...
    async def verdicts(
        self, targets: Sequence[Target], *, seeks_stops: bool = False
    ) -> list[Refusal]: ...
    async def lookup(
        self, targets: Sequence[Target], *, from_upstream: bool = True
    ) -> list[list[Leaf]]: ...
    async def prefetch(self, targets: Sequence[Target], *, large: bool = True) -> list[Entry]: ...
    async def blobs_ahead(self, blobs: Iterable[Blob]) -> dict[bytes, bytes]: ...
    async def blobs(self, blobs: Iterable[Blob]) -> dict[bytes, bytes]: ...


class ListingCache(Protocol):
    def has(self, project: Target) -> bool: ...
    def coming(self, projects: Sequence[Target]) -> AbstractContextManager[None]: ...
    async def lookup(self, projects: Sequence[Target]) -> list[list[Leaf]]: ...


class CacheRecord(Protocol):
    """What one ecosystem's installers may have in their caches."""

    folder: Path

    def has_served(self, file: Target) -> bool: ...
    async def note(
        self,
        entries: Iterable[Entry],
        bundled: Iterable[Target] = (),
    ) -> None: ...
    async def erase(self) -> None: ...


class AgentServices(Protocol):
    @property
    def client(self) -> CatalogReader: ...
    @property
    def listings(self) -> ListingCache: ...
    @property
    def caches(self) -> Mapping[str, CacheRecord]: ...

    def in_background(self, work: Awaitable[object]) -> object: ...
    def revalidate_ahead(self, projects: Sequence[Target]) -> None: ...
    async def stopped(self, holdings: Sequence[Holding]) -> dict[Pin, Refusal]: ...
    async def require_clear(self, holdings: Sequence[Holding]) -> None: ...
    async def hand_over(self, files: Sequence[Target]) -> None: ...
    async def use_contents(self, entries: Sequence[Entry], use: Fill) -> None: ...
    async def metadata(self, entries: Sequence[Entry]) -> list[bytes]: ...


async def prove_listings(
    agent: AgentServices, projects: Sequence[Target], *, revalidate: bool = True
) -> list[list[Leaf]]:
    """In one batch, ahead of an installer. Intake then looks at those of an upstream again, in
    batches too, as each of the installer's requests would have it do.
    """
    found = await agent.listings.lookup(projects)
    if revalidate:
        leaves = (leaf for each in found for leaf in each if type(leaf) is Project)
        agent.revalidate_ahead([*{Target.of(it): None for it in leaves if it.upstream}])
    return found


async def fetch_listings(
    agent: AgentServices, projects: Sequence[Target], *, revalidate: bool = True
) -> list[Entry]:
    """With what they are made of. Gives the files that they offer."""
    from keelmirror.ecosystems.listing import listing_blobs, offered

    if not projects:
        return []
    with agent.listings.coming(projects):
        found = await prove_listings(agent, projects, revalidate=revalidate)
        await agent.client.blobs_ahead({it for leaves in found for it in listing_blobs(leaves)})
        return offered(it for leaves in found for it in leaves)

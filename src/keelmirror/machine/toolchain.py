"""An ecosystem's installers as a whole, and what they may ask of the agent under `keel run`."""

from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol

from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refusal
from keelmirror.machine.installer import Destination, Fill, Installer, Invocation, Plan
from keelmirror.verify.leaves import Blob, Entry, Leaf

Keep = Callable[[list[Path]], None]  # saves a copy of what is about to be taken out


class CatalogReader(Protocol):
    """The verifying client."""

    async def refresh(self) -> object: ...
    async def allowed(self, targets: Sequence[Target]) -> list[list[Entry]]: ...
    async def verdicts(self, targets: Sequence[Target]) -> list[Refusal]: ...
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

    def in_background(self, work: Awaitable[object]) -> None: ...
    def revalidate_ahead(self, projects: Sequence[Target]) -> None: ...
    async def stopped(self, holdings: Sequence[Holding]) -> dict[Pin, Refusal]: ...
    async def require_clear(self, holdings: Sequence[Holding]) -> None: ...
    async def hand_over(self, files: Sequence[Target]) -> None: ...
    async def use_contents(self, entries: Sequence[Entry], use: Fill) -> None: ...
    async def metadata(self, entries: Sequence[Entry]) -> list[bytes]: ...


async def fetch_listings(agent: AgentServices, projects: Sequence[Target]) -> list[Entry]:
    """In one batch, ahead of an installer. Gives the files that they offer."""
    from keelmirror.ecosystems.listing import listing_blobs, offered

    if not projects:
        return []
    with agent.listings.coming(projects):
        found = await agent.listings.lookup(projects)
        await agent.client.blobs_ahead({it for leaves in found for it in listing_blobs(leaves)})
        return offered(it for leaves in found for it in leaves)


class Toolchain(ABC):
    installers: Sequence[Installer]
    # Regular expressions, each of which may be empty:
    plain_not_found = ""  # the User-Agents that take a 404 with problem details for a failure
    unreported_sources = ""  # those that may take packages from any host, and other things too
    interpreters = ""  # the names of the programs that go by the name of the script that they run
    uploaders = ""  # a name, a space and a first argument, where such a call only publishes
    source_keys = ""  # in the names of the settings for sources, besides `index` and `registry`
    ca_variables: tuple[str, ...] = ()  # each names certificates to trust besides the system's
    # What lies in the user's cache folder and is no package, so that it stays there: folders by
    # the variable that names each, and those that no variable names.
    other_caches: Mapping[str, str] = {}
    unnamed_caches: tuple[str, ...] = ()
    # The User-Agents that pass over an interim answer, as a pattern, and that answer's status.
    interim_answer: tuple[str, bytes] | None = None

    @abstractmethod
    async def prefetch(self, agent: AgentServices, plan: Plan) -> None:
        """Get in a few batches what an installer is about to ask for, one request at a time."""

    def arrivals(self, call: Invocation, since: Callable[[Path], float]) -> list[Holding]:
        """What has come into the project of any command. `since` gives a time for each folder."""
        return []

    def installed_in(self, places: Sequence[Destination], since: float) -> list[Holding]:
        """What an install that began at that time has left in its destinations."""
        return []

    def take_out(
        self, left: Holding, stopped: Collection[Target], since: float, keep: Keep
    ) -> None:
        """Remove those of these packages that came into a folder after that time."""
        return

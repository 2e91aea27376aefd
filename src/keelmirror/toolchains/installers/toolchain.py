"""An ecosystem's installers as a whole."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path

from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import Destination, Installer, Invocation, Plan

Keep = Callable[[list[Path]], None]  # saves a copy of what is about to be taken out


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

    def usual_file_at(self, path: str) -> Target | None:
        """The file that its routes would take a request's path for, if it is of the usual kind.
        It is worth having where installers ask for thousands of small files.
        """
        return None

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

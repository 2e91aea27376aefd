"""The names that `index-names` gives to indexes and pages of links.

While one fails, keel cannot see what it has. A project that is not among its names goes on then.
"""

from collections.abc import Mapping, Sequence

from keelmirror.agent.base.addresses import address_of, is_below
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError


class StatedNames:
    def __init__(self, patterns: Mapping[str, Sequence[str]]) -> None:
        self._patterns = patterns

    def _at(self, url: str) -> list[Sequence[str]]:
        address = address_of(f"{url}/")
        return [it for index, it in self._patterns.items() if is_below(address, index)]

    def are_known(self, url: str) -> bool:
        return bool(self._at(url))

    def leave_out(self, url: str, project: Target) -> bool:
        """A pattern that is no name of that ecosystem may be a mistake, and rules nothing out."""
        if not (lists := self._at(url)):
            return False
        from keelmirror.ecosystems.reserving import Names

        try:
            return not any(project.project in Names(project.ecosystem, it) for it in lists)
        except KeelError:
            return False

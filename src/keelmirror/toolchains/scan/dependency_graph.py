"""What an installed tree says of its packages: their licences, and which needs which."""

from dataclasses import dataclass, field

from keelmirror.ecosystems.targets import Target


@dataclass
class Described:
    licenses: list[str] = field(default_factory=list)  # in its own words
    needs: set[Target] = field(default_factory=set)
    is_from_registry: bool = False  # some copy is neither bundled, nor from git, a folder or a URL
    is_release: bool = False  # some copy is no folder or commit, which only has a release's name


@dataclass
class DependencyGraph:
    direct: set[Target] = field(default_factory=set)  # what the project itself needs
    packages: dict[Target, Described] = field(default_factory=dict)

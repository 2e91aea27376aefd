"""Reading patterns of names, as in `reserved` and `upstream-names`, and matching names."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from keelmirror.config import IntakeConfig
from keelmirror.ecosystems import ecosystem
from keelmirror.errors import KeelError, UsageError


def folded(kind: str, name: str) -> str:
    """The same for all spellings that a registry takes for one name."""
    alike = ecosystem(kind).alike
    return f"{kind}/{name.lower().translate(str.maketrans(alike, alike[:1] * len(alike)))}"


def name_start(kind: str, start: str) -> str:
    """The normal form of what comes before a pattern's last `*`. Raises KeelError."""
    if "*" in start:  # a letter of some old npm names, but nobody means it so
        raise KeelError("a `*` can stand only at the end, and only once")
    return ecosystem(kind).normal_prefix(start)


def normal_prefix(text: str) -> str:
    """Grants are matched against normal forms, so `PyPI/Acme_` has to become `pypi/acme-`."""
    name, _, start = text.strip().removeprefix("pkg:").partition("/")
    # A lone scope needs its slash.
    if start.startswith("@") and "/" not in start:
        start += "/"
    try:
        kind = ecosystem(name.lower())
        return f"{kind.name}/{name_start(kind.name, start)}"
    except KeelError as error:
        raise UsageError(f"cannot use the prefix {text!r}: {error}") from None


def reserved_start(prefix: str) -> str:
    """How the folded names start that it covers. Raises KeelError if no name can start so."""
    kind, _, start = prefix.strip().lower().removesuffix("*").partition("/")
    try:
        if start.startswith("@") and "/" not in start:  # the start of a scope
            name_start(kind, f"{start}x/")
            return folded(kind, start)
        return folded(kind, name_start(kind, start))
    except KeelError as error:
        why = f": {error}" * ("*" in start)
        raise KeelError(f"reserved: {prefix!r} is not how any {kind} name starts{why}") from None


class Names:
    """Those that an upstream is said to have. Raises KeelError for a pattern that fits none."""

    def __init__(self, kind: str, patterns: Iterable[str]) -> None:
        self._kind, self._whole, starts = kind, set(), []
        for pattern in map(str.strip, patterns):
            try:
                if pattern == "*":
                    starts.append("")
                elif "*" in pattern:
                    starts.append(reserved_start(f"{kind}/{pattern}"))
                else:
                    self._whole.add(folded(kind, ecosystem(kind).normalize(pattern)))
            except KeelError:
                why = f"is no {kind} name, nor the start of one with a `*` after it"
                raise KeelError(f"upstream-names: {pattern!r} {why}") from None
        self._starts = tuple(starts)

    def __contains__(self, project: str) -> bool:
        name = folded(self._kind, project)
        around = (folded(self._kind, it) for it in ecosystem(self._kind).enclosing(project))
        return name.startswith(self._starts) or not self._whole.isdisjoint((name, *around))


def upstream_names(config: IntakeConfig) -> dict[str, Names]:
    return {key: Names(key.partition(":")[0], it) for key, it in config.upstream_names.items()}


def check_upstream_names(names: dict[str, tuple[str, ...]]) -> None:
    """For new settings: also refuse what is a name only in form, such as Maven's com/acme."""
    for key, patterns in names.items():
        for name in (it.strip() for it in patterns if "*" not in it):
            try:
                name_start(key.partition(":")[0], name)
            except KeelError as error:
                raise KeelError(f"upstream-names: {name!r} covers nothing: {error}") from None


def as_saved(config: IntakeConfig) -> tuple[IntakeConfig, list[str]]:
    """Settings that an earlier release took, with a warning for each pattern that has an inner `*`.

    Such a pattern stands for all that starts like it, which protects at least what was meant.
    """
    warnings = []

    def mended(patterns: Iterable[str]) -> Iterator[str]:
        for pattern in patterns:
            start, _, rest = pattern.strip().partition("*")
            if not rest:
                yield pattern
            elif start.removeprefix("npm/").strip("@"):
                warnings.append(f"{pattern!r} has a `*` before its end, and counts as '{start}*'")
                yield f"{start}*"
            else:
                warnings.append(f"{pattern!r} has a `*` before its end, so it protects nothing")

    names = {key: tuple(mended(it)) for key, it in config.upstream_names.items()}
    names = {key: it for key, it in names.items() if it}
    return replace(config, reserved=tuple(mended(config.reserved)), upstream_names=names), warnings


def check_reserved(prefixes: Iterable[str]) -> None:
    """For new settings. Those that are saved already must still load."""
    for prefix in prefixes:
        reserved_start(prefix)

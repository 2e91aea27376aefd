"""Reading the prefixes of `reserved`, and comparing names with them."""

from collections.abc import Iterable

from keelmirror.ecosystems import ecosystem
from keelmirror.errors import KeelError


def folded(kind: str, name: str) -> str:
    """The same for all spellings that a registry takes for one name."""
    alike = ecosystem(kind).upstream().ALIKE
    return f"{kind}/{name.lower().translate(str.maketrans(alike, alike[:1] * len(alike)))}"


def reserved_start(prefix: str) -> str:
    """How the folded names start that it covers. Raises KeelError if no name can start so."""
    kind, _, start = prefix.strip().lower().removesuffix("*").partition("/")
    try:
        if start.startswith("@") and "/" not in start:  # the start of a scope
            ecosystem(kind).normal_prefix(f"{start}x/")
            return folded(kind, start)
        return folded(kind, ecosystem(kind).normal_prefix(start))
    except KeelError:
        raise KeelError(f"reserved: {prefix!r} is not how any {kind} name starts") from None


def check_reserved(prefixes: Iterable[str]) -> None:
    """For new settings. Those that are saved already must still load."""
    for prefix in prefixes:
        reserved_start(prefix)

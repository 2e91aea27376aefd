"""What `keel up`'s options do to intake's settings: they add, and remove only by name."""

from collections.abc import Iterator, Sequence
from typing import Any
from urllib.parse import urlsplit

from msgspec.structs import replace

from keelmirror.config import IntakeConfig, base_url, parse_upstream
from keelmirror.ecosystems.reserving import check_reserved, check_upstream_names, upstream_names
from keelmirror.errors import KeelError, UsageError


def changed(old: IntakeConfig | None, given: dict[str, Any]) -> IntakeConfig:
    """`given` has the options' values, by the names of their parameters. Raises UsageError."""
    try:
        config = _changed((old or IntakeConfig()).checked(), **given).checked()
        upstream_names(config)
    except KeelError as error:
        raise UsageError(str(error)) from None
    if not (config.upstreams or config.feeds):
        raise UsageError("intake needs an --upstream or a --feed")
    return config


def _changed(
    old: IntakeConfig,
    upstreams: Sequence[str] = (),
    upstream_names: Sequence[str] = (),
    feeds: Sequence[str] = (),
    public_feeds: Sequence[str] = (),
    reserved: Sequence[str] = (),
    remove_upstream: Sequence[str] = (),
    remove_feed: Sequence[str] = (),
    remove_reserve: Sequence[str] = (),
    **numbers: float,
) -> IntakeConfig:
    gone = _named("--remove-upstream", remove_upstream, [*old.upstreams])
    staying = {key: url for key, url in old.upstreams.items() if key not in gone}
    names = {key: it for key, it in old.upstream_names.items() if key not in gone}
    check_upstream_names(new_names := _upstream_names(upstream_names))
    check_reserved(reserved)
    freed = _named("--remove-reserve", remove_reserve, old.reserved)
    prefixes = (*(it for it in old.reserved if it not in freed), *map(_normal, reserved))
    followed = _feeds(old.feeds, (*feeds, *public_feeds), remove_feed)
    public = {_without_login(base_url(it, "feed")) for it in (*old.public_feeds, *public_feeds)}
    return replace(
        old,
        upstreams=_in_order(staying, _upstreams(upstreams)),
        upstream_names=names | new_names,
        changes={key: url for key, url in old.changes.items() if key not in gone},
        feeds=followed,
        public_feeds=tuple(it for it in followed if _without_login(it) in public),
        reserved=tuple(dict.fromkeys(prefixes)),
        **numbers,
    )


def _normal(text: str) -> str:
    return text.strip().lower()


def _named(option: str, texts: Sequence[str], known: Sequence[str]) -> set[str]:
    if unknown := (named := set(map(_normal, texts))) - set(known):
        raise UsageError(f"{option}: {min(unknown)!r} is not among {_listed(known)}")
    return named


def _listed(values: Sequence[str]) -> str:
    return f"this cluster's: {', '.join(values) or 'it has none'}"


def _upstreams(texts: Sequence[str]) -> dict[str, str]:
    upstreams = dict(parse_upstream(text, "--upstream") for text in texts)
    if len(upstreams) < len(texts):
        raise UsageError(
            "--upstream: give all but one of an ecosystem's a name, as in pypi:team=URL"
        )
    return upstreams


def _in_order(old: dict[str, str], new: dict[str, str]) -> dict[str, str]:
    """Those that are given take each other's places, in the order in which they are given."""
    merged, given = old | new, iter(new)
    return {key: merged[key] for key in (next(given) if it in new else it for it in merged)}


def _upstream_names(texts: Sequence[str]) -> dict[str, tuple[str, ...]]:
    names: dict[str, tuple[str, ...]] = {}
    for text in texts:
        key, equals, patterns = text.lower().partition("=")
        if not equals:
            raise UsageError(f"--upstream-names: {text!r} is not ECOSYSTEM:NAME=NAMES")
        names[key.strip()] = (*names.get(key.strip(), ()), *patterns.replace(",", " ").split())
    return names


def _feeds(old: Sequence[str], added: Sequence[str], removed: Sequence[str]) -> tuple[str, ...]:
    """A feed's login is replaced by giving the feed again. Its query may choose its records."""
    by_address = {_without_login(url): url for url in old}
    for url in (_without_login(base_url(it, "--remove-feed")) for it in removed):
        # As `keel status` shows it, a feed has no query.
        meant = [url] if url in by_address else [it for it in by_address if _shown(it) == url]
        if len(meant) > 1:
            raise UsageError(f"--remove-feed: several feeds are at {url}: add the query of one")
        if not meant:
            known = _listed([*map(_shown, by_address)])
            raise UsageError(f"--remove-feed: {_shown(url)!r} is not among {known}")
        del by_address[meant[0]]
    urls = [base_url(it, "feed") for it in added]
    staying = [url for url in old if _without_login(url) in by_address]
    given = set(map(_without_login, urls))
    kept = (url for url in staying if url in urls or _without_login(url) not in given)
    return tuple(dict.fromkeys((*kept, *urls)))


def _without_login(url: str) -> str:
    parts = urlsplit(url)
    return parts._replace(netloc=parts.netloc.rpartition("@")[2]).geturl()


def _shown(url: str) -> str:
    return _without_login(url).partition("?")[0]


def losses(old: IntakeConfig, new: IntakeConfig) -> Iterator[str]:
    """What a setting that is given again no longer has."""
    for key, url in old.upstreams.items():
        if _shown(url) != _shown(new.upstreams.get(key, url)):
            yield f"the upstream {key} is no longer {_shown(url)}"
    for key, names in old.upstream_names.items():
        dropped = [it for it in names if it not in new.upstream_names.get(key, ())]
        if dropped and key in new.upstreams:
            yield f"the names of the upstream {key} no longer include {', '.join(dropped)}"


def differences(old: IntakeConfig, new: IntakeConfig) -> Iterator[str]:
    """Without logins and queries, which may be secret."""
    before, after = _entries(old), _entries(new)
    yield from (f"no longer has {it}" for it in before if it not in after)
    yield from (f"has {it}" for it in after if it not in before)
    order = [it for it in new.upstreams if it in old.upstreams]
    is_reordered = order != [it for it in old.upstreams if it in new.upstreams]
    if is_reordered:
        yield f"asks its upstreams in the order {', '.join(new.upstreams)}"
    if (before == after and not is_reordered) or (old.authorization, old.proxy) != (
        new.authorization,
        new.proxy,
    ):
        yield "has other logins or settings"


def _entries(config: IntakeConfig) -> list[str]:
    names = ((key, it) for key, some in config.upstream_names.items() for it in some)
    return [
        *(f"the upstream {key} at {_shown(url)}" for key, url in config.upstreams.items()),
        *(f"the name {name} for the upstream {key}" for key, name in names),
        *(f"the feed {_shown(url)}" for url in config.feeds),
        *(f"the reserved prefix {prefix}" for prefix in config.reserved),
        *([f"a min-age of {config.min_age:g} s"] if config.min_age else []),
    ]

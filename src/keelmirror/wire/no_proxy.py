"""Reading NO_PROXY, with its wildcards and ranges of addresses."""

from contextlib import suppress


def is_exempt(authority: str, no_proxy: str) -> bool:
    """Whether a list such as NO_PROXY covers `host:port`."""
    from ipaddress import ip_address, ip_network

    host = authority.rpartition(":")[0].strip("[]")
    for entry in entries(no_proxy.lower()):
        name = entry.lstrip("*.")
        if not name or any(f".{it}".endswith(f".{name}") for it in (host, authority)):
            return True
        with suppress(ValueError):
            if ip_address(host) in ip_network(entry, strict=False):
                return True
    return False


def entries(no_proxy: str) -> list[str]:
    return no_proxy.replace(",", " ").split()

"""Telling an installer inside another program by its requests, since no command line names it."""

from base64 import b64encode

_LOGIN = "pip:keel"  # no secret. `http_libraries.py` has it too
_OF_PIP = b"\nUser-Agent: pip/", b"\nProxy-Authorization: Basic %b\r" % b64encode(_LOGIN.encode())


def proxy_for_pip(url: str) -> str:
    """With a login, which pip sends also where it opens a tunnel and says nothing else."""
    return url.replace("://", f"://{_LOGIN}@", 1)


def is_pips(head: bytes) -> bool:
    """By the head of a connection's first request to the proxy."""
    return any(it in head for it in _OF_PIP)


def asks_an_index(accept: str) -> bool:
    """pip, PDM, pex and their like ask so for a listing, and for a page of links."""
    return "application/vnd.pypi.simple" in accept

"""Having a Python that cannot get keel's hook trust the agent, with no variable for requests.

requests ranks those variables above a session's own CA, which would then count for nothing. Without
them it gives OpenSSL the bundle of certifi, and the gate answers that open with keel's.
"""

from __future__ import annotations

import os

KEPT = "KEEL_CERTIFI"  # the bundle, where the gate has emptied the variables
VARIABLES = "REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE"
NAMES = b"/cacert.pem", b"/ca-certificates.crt", b"/tls-ca-bundle.pem"  # as in _loop.c
_OF_SYSTEMS = "/etc/ssl/certs/ca-certificates.crt", "/etc/pki/ca-trust/extracted/pem/"


def changes_for(env: dict[str, str]) -> list[str]:
    """None if the user has set such a variable, which outranks a session's CA without keel too."""
    bundle = env.get(VARIABLES[0], "")
    if "/run/trust/" not in bundle or any(env.get(f"{it}_WITHOUT_KEEL") for it in VARIABLES):
        return []
    return [f"{KEPT}={bundle}", *(f"{it}=" for it in VARIABLES)]


def supply(pid: int, name: str) -> int:
    """A descriptor, or -1 if the call is to go on. Only OpenSSL's opens come here, which unlike
    Python's own lack O_CLOEXEC.
    """
    if not (name.endswith("/certifi/cacert.pem") or name.startswith(_OF_SYSTEMS)):
        return -1
    if not os.readlink(f"/proc/{pid}/exe").rpartition("/")[2].startswith("python"):
        return -1
    with open(f"/proc/{pid}/environ", "rb") as file:
        bundle = (b"\0" + file.read()).partition(f"\0{KEPT}=".encode())[2].partition(b"\0")[0]
    return os.open(bundle, os.O_RDONLY) if b"/run/trust/" in bundle else -1

"""Undoing what keel's variables change for the programs that use requests or urllib.

The hook loads this into other people's Pythons, so it imports nothing of keelmirror.
"""

from __future__ import annotations

import os
from contextlib import suppress

TYPE_CHECKING = False
if TYPE_CHECKING:
    from pathlib import Path
    from typing import Any

_BUNDLES = ("REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE")
_PROBE_SECONDS = 2


def report_closed_ports(urllib: Any) -> None:
    """The agent can only reset the connection, and loops that wait for a server catch URLError."""
    send = urllib.HTTPHandler.http_open

    def http_open(self: Any, request: Any) -> Any:
        try:
            return send(self, request)
        except ConnectionResetError:
            if f"http://{request.host}" == os.environ.get("KEEL_PROXY"):
                own = urllib.http.client.HTTPConnection(urllib.urlsplit(request.full_url).netloc)
                own.timeout = _PROBE_SECONDS
                try:
                    own.connect()
                except OSError as error:
                    raise urllib.URLError(error) from None
                own.close()
            raise

    urllib.HTTPHandler.http_open = http_open


def keep_own_ca(sessions: Any) -> None:
    """requests ranks a session's `verify` below the bundles that keel names."""
    if not hasattr(sessions, "Session"):  # a project's own package of that name
        return
    merge = sessions.Session.merge_environment_settings

    def merged(self: Any, url: Any, proxies: Any, stream: Any, verify: Any, cert: Any) -> Any:
        settings = merge(self, url, proxies, stream, verify, cert)
        if verify is None and self.trust_env and self.verify not in (True, None) and (ca := _ca()):
            settings["verify"] = self.verify and _with_ca(self.verify, ca)
        return settings

    sessions.Session.merge_environment_settings = merged


def _ca() -> Path | None:
    """The agent's certificate, if the program would have neither variable without keel."""
    from pathlib import Path

    bundles = [Path(os.environ[it]) for it in _BUNDLES if os.environ.get(it)]
    has_own = any(os.environ.get(f"{it}_WITHOUT_KEEL") for it in _BUNDLES)
    if has_own or not bundles or not all(it.match("run/trust/*") for it in bundles):
        return None
    return bundles[0].with_name("keel-ca.pem")


def _with_ca(own: str, ca: Path) -> str:
    """The agent answers for registries under its own certificate."""
    import tempfile
    from hashlib import sha256
    from pathlib import Path

    with suppress(OSError):  # then requests says what is wrong with it
        files = Path(own).glob("*.[0-9]") if os.path.isdir(own) else [Path(own)]
        content = b"\n".join(it.read_bytes() for it in (ca, *files))
        if not (path := ca.with_name(f"{sha256(content).hexdigest()[:16]}.pem")).exists():
            with tempfile.NamedTemporaryFile(dir=ca.parent, delete=False) as staged:
                staged.write(content)
            os.replace(staged.name, path)
        return str(path)
    return own

"""Undoing what keel's variables change for the programs that use an HTTP library.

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


def tell_httpx_of_closed_ports(transports: Any) -> None:
    """As `report_closed_ports`."""
    send = transports.HTTPTransport.handle_request
    send_async = transports.AsyncHTTPTransport.handle_async_request
    failures = transports.NetworkError, transports.RemoteProtocolError, transports.ProxyError

    def explain(request: Any, error: Exception) -> None:
        is_told = isinstance(error, transports.ConnectError)
        if not is_told and (refusal := _refusal(request.url.host, request.url.port)):
            raise transports.ConnectError(str(refusal), request=request) from refusal

    def handle_request(self: Any, request: Any) -> Any:
        try:
            return send(self, request)
        except failures as error:
            explain(request, error)
            raise

    async def handle_async_request(self: Any, request: Any) -> Any:
        try:
            return await send_async(self, request)
        except failures as error:
            explain(request, error)
            raise

    transports.HTTPTransport.handle_request = handle_request
    transports.AsyncHTTPTransport.handle_async_request = handle_async_request


def tell_aiohttp_of_closed_ports(client: Any) -> None:
    """As `report_closed_ports`."""
    from functools import wraps
    from types import SimpleNamespace

    send = client.ClientSession._request

    @wraps(send)
    async def _request(self: Any, method: str, str_or_url: Any, **options: Any) -> Any:
        try:
            return await send(self, method, str_or_url, **options)
        except client.ClientError as error:
            if self.trust_env and not isinstance(error, client.ClientConnectorError):
                url = getattr(self, "_build_url", client.URL)(str_or_url)
                if url.scheme in ("http", "https") and (refusal := _refusal(url.host, url.port)):
                    key = SimpleNamespace(host=url.host, port=url.port, ssl=True)
                    raise client.ClientConnectorError(key, refusal) from refusal
            raise

    client.ClientSession._request = _request


def _refusal(host: str | None, port: int | None) -> OSError | None:
    """Only of this machine, which answers at once."""
    import socket

    agent = os.environ.get("KEEL_PROXY")
    is_proxied = agent and agent in (os.environ.get("http_proxy"), os.environ.get("HTTP_PROXY"))
    if is_proxied and port and host in ("localhost", "127.0.0.1", "::1", "0.0.0.0"):
        try:
            socket.create_connection((host, port), _PROBE_SECONDS).close()
        except OSError as error:
            return error if isinstance(error, ConnectionRefusedError) else None
    return None


def name_pip(adapters: Any) -> None:
    """It logs in to the agent as PIP_PROXY has it, also under `--isolated`. See `embedded.py`."""
    usual = adapters.HTTPAdapter.proxy_headers

    def proxy_headers(self: Any, proxy: str) -> Any:
        is_agent = proxy == os.environ.get("KEEL_PROXY")
        return usual(self, proxy.replace("://", "://pip:keel@", 1) if is_agent else proxy)

    adapters.HTTPAdapter.proxy_headers = proxy_headers


def keep_own_ca(sessions: Any) -> None:
    """requests ranks a session's `verify` below the bundles that keel names."""
    if not hasattr(sessions, "Session"):  # a project's own package of that name
        return
    if bundle := os.environ.pop("KEEL_CERTIFI", ""):  # below a Python without this hook
        os.environ.update({it: bundle for it in _BUNDLES if not os.environ.get(it)})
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

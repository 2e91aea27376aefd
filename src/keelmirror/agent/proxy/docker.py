"""Being the Docker daemon's proxy, so that after a refusal it has no registry to fall back to.

The agent answers in the names of upstreams, and passes connections to other hosts on.
"""

import os
import socket
import time
from base64 import b64encode
from contextvars import ContextVar
from urllib.parse import urlsplit
from urllib.request import getproxies_environment

from aiohttp import web

from keelmirror.agent.base.access import is_loopback_host, peer_user
from keelmirror.agent.proxy import routing
from keelmirror.agent.proxy.forwarding import END_OF_HEAD, forward
from keelmirror.agent.state.service import Service
from keelmirror.containers.settings import DOCKER_LOGIN, HUB, HUB_MIRROR
from keelmirror.ecosystems.oci import OCI
from keelmirror.errors import KeelError
from keelmirror.toolchains.oci.routes import OciProblem, error_answer
from keelmirror.toolchains.registry.interface import READ
from keelmirror.wire.no_proxy import is_exempt

REGISTRY: ContextVar[str] = ContextVar("registry", default="")  # that this connection is for
FALLBACK_SECONDS = 5
_LOGIN = b": Basic " + b64encode(DOCKER_LOGIN.encode())
_HUB_HOSTS = HUB, "registry-1.docker.io", "index.docker.io", "registry.hub.docker.com"


class DockerProxy:
    def __init__(self) -> None:
        self._refusal = "", 0.0  # the mirror's latest, and its time

    @staticmethod
    def is_asked(head: bytes) -> bool:
        return _LOGIN in head.partition(END_OF_HEAD)[0]

    async def take(
        self, service: Service, connection: socket.socket, head: bytes, host: str, port: int
    ) -> bool:
        """Pass it on or refuse it. False if the catalog is to answer."""
        try:
            user = peer_user(connection.getpeername(), connection.getsockname())
            if user not in (os.geteuid(), *service.config.agent_users):
                raise KeelError("this agent serves another user; see agent-users")
            if host in _HUB_HOSTS:  # for which Docker trusts no certificate of the agent's
                raise KeelError(self._why_not_hub())
            if registry := await _registry_at(service, host, port):
                REGISTRY.set(registry)
                return False
        except KeelError as error:
            said = "".join(it if " " <= it <= "~" else " " for it in f"keel: {error}")[:500]
            connection.recv(len(head))
            connection.send(f"HTTP/1.1 403 {said}\r\nConnection: close\r\n\r\n".encode())
            return True
        scheme = "https" if head.startswith(b"CONNECT ") else "http"
        proxy = _own_proxy(scheme, f"{host}:{port}", connection.getsockname()[1])
        await forward(connection, [host], port, proxy, service.withheld, None, iter(()))
        return True

    def _why_not_hub(self) -> str:
        """Docker shows only the error of the last address that it has tried."""
        said, at = self._refusal
        if said and time.monotonic() - at < FALLBACK_SECONDS:
            return said
        return f"{HUB} is reached only for pulls, and only with https://{HUB_MIRROR} as its mirror"

    async def answer(self, request: web.Request) -> web.StreamResponse:
        """As for containerd. A login is the upstream's, and is dropped."""
        if request.method not in READ or not request.path.startswith(OCI.served_at):
            why = f"Docker only pulls from {REGISTRY.get()}: push there with another tool"
            return error_answer(OciProblem(403, "DENIED", why), "NAME")
        headers = request.headers.copy()
        headers.popall("Authorization", None)
        url = request.rel_url.update_query(ns=REGISTRY.get())
        response = await routing.answer(request.clone(rel_url=url, headers=headers), own=True)
        if response.status >= 400 and REGISTRY.get() == HUB:
            self._refusal = response.reason, time.monotonic()
        return response


DOCKER = DockerProxy()


async def _registry_at(service: Service, host: str, port: int) -> str:
    """The upstream of that name, if there is one. Raises Refused if that is not known."""
    if host == HUB_MIRROR:
        return HUB
    names = [f"{host}:{port}", *[host] * (port in (80, 443))]
    await (upstream := service.client.upstream).learn([OCI.name])
    known = await upstream.proved_addresses([OCI.name]) if OCI.name in upstream.ecosystems else ()
    return next((it.source for it in known if it.source in names), "")


def _own_proxy(scheme: str, authority: str, own_port: int) -> str:
    """That of the agent's environment, unless that is the agent."""
    proxies = getproxies_environment()
    proxy = "" if is_exempt(authority, proxies.get("no", "")) else proxies.get(scheme, "")
    place = urlsplit(proxy := f"http://{proxy}" if proxy and "://" not in proxy else proxy)
    return "" if place.port == own_port and is_loopback_host(place.hostname or "") else proxy

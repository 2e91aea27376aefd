"""aiohttp's connections on behalf of a program below the agent's proxy."""

from urllib.parse import urlsplit

import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.tracing import Trace
from yarl import URL

from keelmirror.agent.base.callers import ProxyCaller
from keelmirror.agent.base.namespaces import NAMESPACE
from keelmirror.wire.socks import SCHEMES, connect


class Connector(aiohttp.TCPConnector):
    """Uses a caller's namespace or SOCKS proxy. aiohttp takes other proxies with each request."""

    def __init__(self, caller: ProxyCaller | None) -> None:
        super().__init__()
        self._caller = caller

    def _proxy(self, url: URL) -> str:
        return self._caller.proxy_for(url.scheme, f"{url.host}:{url.port}") if self._caller else ""

    def http_proxy(self, url: URL) -> str | None:
        return (
            proxy if (proxy := self._proxy(url)) and urlsplit(proxy).scheme not in SCHEMES else None
        )

    async def _create_connection(
        self, req: aiohttp.ClientRequest, traces: list[Trace], timeout: aiohttp.ClientTimeout
    ) -> ResponseHandler:
        host, port, connection = req.url.raw_host or "", req.url.port or 0, None
        if (proxy := urlsplit(self._proxy(req.url))).scheme in SCHEMES:
            connection = await connect(proxy, host, port)
        elif not proxy.scheme and (namespace := NAMESPACE.get()):
            connection = await namespace.connect(host, port)
        if not connection:
            return await super()._create_connection(req, traces, timeout)
        context = self._get_ssl_context(req)
        _, protocol = await self._wrap_existing_connection(
            self._factory,
            sock=connection,
            ssl=context,
            server_hostname=host if context else None,
            req=req,
            timeout=timeout,
        )
        return protocol

"""Reading from the replicas, of which one may have been replaced while this node was down."""

from collections.abc import AsyncIterator, Mapping
from contextlib import AsyncExitStack, asynccontextmanager
from typing import Any

from keelmirror.client.roster import current
from keelmirror.node.monitor import client_config
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.tokens import auditing_token
from keelmirror.wire.calls import HttpError
from keelmirror.wire.http import Caller, Content
from keelmirror.wire.replies import Reply


class ReplicaCaller(Caller):
    """Shows the auditing form. A replica of 0.3.0 refuses that, and is confirmed first."""

    def __init__(self, signed_catalog: SignedCatalog) -> None:
        config = signed_catalog.config
        super().__init__(auditing_token(config.token), config.ca, signed_catalog.membership.moved)
        self._signed_catalog, self._confirmed = signed_catalog, set[str]()

    @asynccontextmanager
    async def open(
        self,
        url: str,
        path: str,
        body: Content = None,
        *,
        headers: Mapping[str, str] | None = None,
        **options: Any,
    ) -> AsyncIterator[Reply]:
        present, token = self._moved.get(url, url), self._signed_catalog.config.token
        async with AsyncExitStack() as stack:
            try:
                weak = super().open(url, path, body, headers=headers, **options)
                reply = await stack.enter_async_context(weak)
            except HttpError as error:
                if error.status == 403 and present not in self._confirmed:
                    known = await current(client_config(self._signed_catalog, token))
                    self._confirmed = {it.url for it in known.replicas}
                if error.status != 403 or present not in self._confirmed:
                    raise
                headers = {**(headers or {}), "Authorization": f"Bearer {token}"}
                whole = super().open(url, path, body, headers=headers, **options)
                reply = await stack.enter_async_context(whole)
            yield reply

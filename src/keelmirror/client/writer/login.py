"""Getting a short-lived token from any replica."""

import asyncio
import itertools
import os
import secrets
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

import msgspec

from keelmirror.config import Peer
from keelmirror.errors import KeelError, Rejected
from keelmirror.trust.tokens import Grant, new_token, token_id
from keelmirror.wire import signin
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.frames import read_whole
from keelmirror.wire.http import Caller, clock_ahead
from keelmirror.wire.signin import CodeLogin, DeviceCode, DeviceLogin, JobLogin, ProviderInfo

T = TypeVar("T")
BROWSER_SECONDS = 600
ANSWER_BYTES = 1 << 20
PROBE_SECONDS, RETRY_SECONDS = 2, 0.1


class _Waiting(KeelError):
    def __init__(self, longer: float) -> None:
        self.longer = longer


class LoginRefused(Rejected):
    def __init__(self, error: HttpError) -> None:
        super().__init__(error.detail)
        self.status = error.status


class LoginClient:
    """It makes up the token, which only has to be granted. Create it inside the event loop."""

    def __init__(self, replicas: Sequence[Peer], ca: str, timeout: float, token: str = "") -> None:
        self.token = token or new_token()
        self._replicas, self._timeout, self._id = replicas, timeout, token_id(self.token)
        self._caller = Caller(self.token, ca, to_replicas=True)
        self.aclose = self._caller.close
        self.ahead = 0  # seconds, of this machine's clock against the replica that last answered

    async def as_job(self, identity_token: str) -> Grant:
        return await self._ask("POST", signin.LOGIN, JobLogin(self._id, identity_token), Grant)

    async def by_device(self, show: Callable[[DeviceCode], None]) -> Grant:
        show(code := await self._ask("POST", signin.DEVICE, None, DeviceCode))
        interval, end = code.interval, time.monotonic() + code.expires_in
        while time.monotonic() < end:
            await asyncio.sleep(interval)
            try:
                asked = DeviceLogin(self._id, code.device_code)
                return await self._ask("POST", signin.LOGIN, asked, Grant)
            except _Waiting as waiting:
                interval += waiting.longer
        raise KeelError("the code has expired: run this again")

    async def by_browser(self, show: Callable[[str], None], port: int | None = None) -> Grant:
        """The authorization code flow, with PKCE and a port on loopback (RFC 8252)."""
        from aiohttp import web
        from authlib.oauth2.rfc6749.parameters import prepare_grant_uri
        from authlib.oauth2.rfc7636 import create_s256_code_challenge

        provider = await self.provider()
        state, verifier = secrets.token_urlsafe(), secrets.token_urlsafe(48)
        answers: asyncio.Queue[dict[str, str]] = asyncio.Queue()

        async def called_back(request: web.BaseRequest) -> web.Response:
            if request.query.get("state") != state:
                return web.Response(status=400, text="This is not the sign-in that keel began.")
            answers.put_nowait(dict(request.query))
            return web.Response(text="Go back to your terminal. You can close this tab.")

        await (runner := web.ServerRunner(web.Server(called_back), shutdown_timeout=1)).setup()
        try:
            port = provider.port if port is None else port
            try:
                await web.TCPSite(runner, "127.0.0.1", port).start()
            except OSError as error:
                raise KeelError(
                    f"cannot listen on port {port}: {os.strerror(error.errno or 0)}"
                    "\nnext: free it, or use --port or --device"
                ) from None
            back = f"http://127.0.0.1:{runner.addresses[0][1]}/callback"
            url = prepare_grant_uri(
                *(provider.authorization_endpoint, provider.client_id, "code", back),
                scope=provider.scope,
                state=state,
                nonce=self._id,
                code_challenge=create_s256_code_challenge(verifier),
                code_challenge_method="S256",
            )
            show(url)
            async with asyncio.timeout(BROWSER_SECONDS):
                answer = await answers.get()
        except TimeoutError:
            raise KeelError("nobody signed in; without a browser here, use --device") from None
        finally:
            await runner.cleanup()
        if "code" not in answer:
            why = answer.get("error_description") or answer.get("error")
            raise Rejected(f"the provider refuses: {why}")
        return await self.redeem(CodeLogin(self._id, answer["code"], verifier, back))

    async def provider(self) -> ProviderInfo:
        return await self._ask("GET", signin.LOGIN, None, ProviderInfo)

    async def redeem(self, code: CodeLogin) -> Grant:
        return await self._ask("POST", signin.LOGIN, code, Grant)

    async def sign_out(self, majority: int) -> None:
        """One replica's word that it has ended already may come of a wrong clock or of lag."""
        await self._send("DELETE", signin.LOGIN, b"", majority)

    async def _ask(self, method: str, path: str, body: msgspec.Struct | None, shape: type[T]) -> T:
        answer = await self._send(method, path, msgspec.json.encode(body) if body else b"")
        return msgspec.json.decode(answer, type=shape)

    async def _send(self, method: str, path: str, body: bytes, denials: int = 0) -> bytes:
        """A code can be used once, so a replica gets it only after it has shown that it serves."""
        deadline, denying = time.monotonic() + self._timeout, set[str]()
        for peer in itertools.cycle(self._replicas):
            try:
                await self._caller.read(peer.url, "/healthz", patience=PROBE_SECONDS)
                async with self._caller.open(
                    peer.url, path, body, method=method, patience=self._timeout
                ) as reply:
                    self.ahead = clock_ahead(reply.headers.get("date"))
                    return await read_whole(reply, ANSWER_BYTES, self._timeout)
            except NODE_FAILURES as error:
                trouble = f"{peer.name or peer.url}: {describe(error)}"
                status = error.status if isinstance(error, HttpError) else 0
                if status in (signin.PENDING, signin.SLOW_DOWN):
                    raise _Waiting(5 * (status == signin.SLOW_DOWN)) from None
                if status == 401 and denials:
                    denying.add(peer.url)
                    if len(denying) >= denials:
                        return b""
                elif isinstance(error, HttpError) and status != 503:
                    raise LoginRefused(error) from None
            if time.monotonic() > deadline:
                break
            await asyncio.sleep(RETRY_SECONDS)
        raise KeelError(f"no replica answers; the last, {trouble}")

"""The endpoints for signing in. Nothing else talks to a provider, or waits for one."""

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING

import msgspec
from aiohttp import web
from msgspec.structs import replace

from keelmirror.client.writer import SPREAD_SECONDS, Writer
from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.errors import Damaged, Forbidden, KeelError, Rejected, UsageError
from keelmirror.node.monitor import BEHIND_SECONDS, Monitor, client_config
from keelmirror.node.server import Handler, Server, bearer_token, read_body
from keelmirror.trust.policy import SIGN_IN_SETTING, PeopleRule, SignInPolicy, read_policy
from keelmirror.trust.tokens import Grant, token_id
from keelmirror.wire import signin
from keelmirror.wire.http import Caller
from keelmirror.wire.signin import CodeLogin, DeviceCode, DeviceLogin, JobLogin, ProviderInfo
from keelmirror.wire.writes import SignIn, SignOut

if TYPE_CHECKING:
    from keelmirror.signin.provider import Provider

MAX_UNDER_WAY = 64  # for each issuer, since callers need no token
WITH_VERIFIER = "pkce:"  # starts a device's code that has its verifier, so any replica can take it
BUSY = "this replica cannot sign anyone in just now"
NO_LEADER = "this replica knows no leader"
MAX_REQUEST_BYTES = 64 << 10
WRITE_SECONDS = 15
OWN_REDIRECTS = "/callback", "/ui"  # of `keel login`, and of a replica's page
CLOCK_SECONDS = 30  # half of what an identity token's dates may be off
WAITING = {"authorization_pending": signin.PENDING, "slow_down": signin.SLOW_DOWN}

Answer = Callable[[SignInPolicy, bytes], Awaitable[object]]


class _Busy(KeelError):
    pass


class SignInRoutes:
    def __init__(
        self,
        server: Server,
        monitor: Monitor,
        knows_leader: Callable[[], bool],
        caller: Caller,
    ) -> None:
        self._knows_leader, self._caller = knows_leader, caller
        self._server, self._signed_catalog, self._monitor = server, server.signed_catalog, monitor
        self._providers: dict[tuple[str, str], Provider] = {}
        self._under_way: Counter[str] = Counter()
        server.app.router.add_get(signin.LOGIN, self._handler(self._describe))
        server.app.router.add_post(signin.LOGIN, self._handler(self._sign_in))
        server.app.router.add_post(signin.DEVICE, self._handler(self._device_code))
        server.route("DELETE", signin.LOGIN, None, self._sign_out)

    def _handler(self, answer: Answer) -> Handler:
        async def handler(request: web.Request) -> web.Response:
            body = await read_body(request, MAX_REQUEST_BYTES)
            if not self._server.serving():
                return web.Response(status=503, text=BUSY)
            # Before a code is used, so that the caller can take it to another replica.
            if abs(self._signed_catalog.clock_error()) > CLOCK_SECONDS:
                return web.Response(status=503, text=f"{BUSY}: its clock is wrong, or it lags")
            if not self._knows_leader():
                return web.Response(status=503, text=NO_LEADER)
            try:
                result = await answer(self._policy(), body)
            except Damaged:  # the replica has to hear of it
                raise
            except (KeelError, msgspec.DecodeError, UnicodeDecodeError) as error:
                return web.Response(status=_status(error), text=str(error))
            return web.Response(body=msgspec.json.encode(result), content_type="application/json")

        return handler

    @contextmanager
    def _turn(self, issuer: str) -> Iterator[None]:
        if self._under_way[issuer] >= MAX_UNDER_WAY:
            raise _Busy(BUSY)
        self._under_way[issuer] += 1
        try:
            yield
        finally:
            self._under_way[issuer] -= 1

    def _policy(self) -> SignInPolicy:
        return read_policy(self._signed_catalog.view().setting(CLUSTER_SETTINGS, SIGN_IN_SETTING))

    def _provider(self, issuer: str, policy: SignInPolicy) -> "Provider":
        from keelmirror.signin.provider import Provider  # slow to import, and most have none

        return self._providers.setdefault((issuer, policy.ca), Provider(issuer, policy.ca))

    def _people(self, policy: SignInPolicy) -> tuple[PeopleRule, "Provider"]:
        if not policy.people:
            raise UsageError("this cluster has no provider for people: see `keel admin sign-in`")
        return policy.people, self._provider(policy.people.issuer, policy)

    async def _describe(self, policy: SignInPolicy, _: bytes) -> ProviderInfo:
        rule, provider = self._people(policy)
        with self._turn(rule.issuer):
            endpoint = await provider.endpoint("authorization_endpoint")
        return ProviderInfo(endpoint, rule.client_id, rule.scope, rule.port)

    async def _device_code(self, policy: SignInPolicy, _: bytes) -> DeviceCode:
        from authlib.oauth2.rfc7636 import create_s256_code_challenge

        (rule, provider), verifier = self._people(policy), secrets.token_urlsafe(48)
        form = rule.client | {
            "scope": rule.scope,
            "code_challenge": create_s256_code_challenge(verifier),
            "code_challenge_method": "S256",
        }
        with self._turn(rule.issuer):
            answer = await provider.post("device_authorization_endpoint", form)
        answer.setdefault("verification_uri", answer.get("verification_url"))  # as Google has it
        code = msgspec.convert(answer, DeviceCode, strict=False)
        return replace(code, device_code=f"{WITH_VERIFIER}{verifier}:{code.device_code}")

    async def _sign_in(self, policy: SignInPolicy, body: bytes) -> Grant:
        asked: signin.AnyLogin = msgspec.json.decode(body, type=signin.AnyLogin)
        issuer = (
            _issuer(policy, asked) if type(asked) is JobLogin else self._people(policy)[0].issuer
        )
        with self._turn(issuer):
            if isinstance(asked, JobLogin):
                claims = await self._provider(issuer, policy).verify(asked.identity_token)
                grant = policy.job_grant(claims, time.time())
            else:
                grant = await self._person(policy, asked)
            try:
                await self._save(SignIn(asked.token_id, grant, policy.digest))
            except KeelError as error:
                # Unlike a person's code, a job's token can be taken to another replica.
                if isinstance(asked, JobLogin) and not isinstance(error, Rejected | Damaged):
                    raise _Busy(str(error)) from None
                raise
        return grant

    async def _person(self, policy: SignInPolicy, asked: CodeLogin | DeviceLogin) -> Grant:
        """The ID token comes from the provider itself, so one that has leaked signs nobody in."""
        (rule, provider), form = self._people(policy), msgspec.structs.asdict(asked)
        nonce, kind = form.pop("token_id"), "authorization_code"
        if isinstance(asked, DeviceLogin):
            nonce, kind = "", "urn:ietf:params:oauth:grant-type:device_code"
            if asked.device_code.startswith(WITH_VERIFIER):
                both = asked.device_code.removeprefix(WITH_VERIFIER)
                form["code_verifier"], _, form["device_code"] = both.partition(":")
        form |= rule.client | {"grant_type": kind}
        tokens = await provider.post("token_endpoint", form)
        claims = await provider.verify(str(tokens.get("id_token")), rule.client_id, nonce)
        claims = {name: value for name, value in claims.items() if value is not None}
        needed = {rule.name_claim, rule.groups_claim}
        needed.update(["email_verified"] if rule.name_claim == "email" else [])
        if not needed <= claims.keys():  # a provider may give any of them in UserInfo alone
            access = str(tokens.get("access_token"))
            claims = await provider.user_info(access, claims["sub"]) | claims
        grant = rule.grant(claims, time.time())
        # A gateway writes its page's script, so it could take the token. The provider has bound
        # the code to the address, which therefore shows where the person signed in.
        if isinstance(asked, CodeLogin) and not asked.redirect_uri.endswith(OWN_REDIRECTS):
            scopes = tuple(it for it in grant.scopes if it in ("read", "publish"))
            return replace(grant, scopes=scopes, stops=None)
        return grant

    async def _sign_out(self, request: web.Request) -> web.Response:
        if not (token := bearer_token(request)).startswith("keel_"):
            raise web.HTTPForbidden(text="this takes the token itself, not what mirrors are shown")
        if not self._knows_leader():
            return web.Response(status=503, text=NO_LEADER)
        try:
            await self._save(SignOut(token_id=token_id(token)))
        except KeelError as error:  # another replica may still reach the leader
            return web.Response(status=502 if isinstance(error, Rejected) else 503, text=str(error))
        return web.Response()

    async def _save(self, op: SignIn | SignOut) -> None:
        config = client_config(self._signed_catalog, self._signed_catalog.config.token)
        async with Writer(config, WRITE_SECONDS, caller=self._caller) as writer:
            version = (await writer.write([op])).version
        await self._signed_catalog.briefly(WRITE_SECONDS, version=version)
        # Through the monitor's kept connections: `spread` would shake hands with every mirror.
        with suppress(TimeoutError):
            async with asyncio.timeout(SPREAD_SECONDS):
                while await self._mirrors_lack(version):
                    await asyncio.sleep(BEHIND_SECONDS)

    async def _mirrors_lack(self, version: int) -> bool:
        mirrors = (await self._monitor.health("mirror")).nodes
        return any(it.version is not None and it.version < version for it in mirrors)


def _issuer(policy: SignInPolicy, asked: JobLogin) -> str:
    from keelmirror.signin.provider import stated_issuer

    issuer = stated_issuer(asked.identity_token)
    if not (rule := next((it for it in policy.jobs if it.issuer == issuer), None)):
        raise Forbidden(f"no rule trusts the issuer {issuer!r}")
    return rule.issuer


def _status(error: Exception) -> int:
    if isinstance(error, _Busy):
        return 503
    if isinstance(error, Forbidden):
        return WAITING.get(str(getattr(error, "code", "")), 403)
    return 502 if isinstance(error, KeelError) and not isinstance(error, UsageError) else 400

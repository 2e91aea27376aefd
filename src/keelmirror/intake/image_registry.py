"""Reading another registry of images, with its exchange of a login for tokens."""

import re
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from urllib.request import parse_http_list, parse_keqv_list

import msgspec
from yarl import URL

from keelmirror.ecosystems.linked import digest_in, version_of
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.oci.manifests import IMAGES, INDEXES
from keelmirror.intake.web import (
    Absent,
    Blocked,
    Declined,
    NotFound,
    Trouble,
    Unauthorized,
    Web,
    WebPage,
    shown,
)
from keelmirror.intake.work import Flights
from keelmirror.verify.leaves import Blob
from keelmirror.wire.queries import MAX_REPLY
from keelmirror.wire.writes import MAX_FILE_BYTES

T = TypeVar("T")

ACCEPT = ", ".join((*INDEXES, *IMAGES))
MAX_TOKENS = 10_000
TOKEN_SECONDS = 60  # unless the token service says


class _Token(msgspec.Struct):
    token: str = ""
    access_token: str = ""
    expires_in: float | None = None


class ImageRegistry:
    """Names are the registry's own, without its host."""

    ecosystem = OCI.name

    def __init__(self, host: str, base: str, web: Web) -> None:
        self.source, self.base, self._web = host, base, web
        api = str(URL(base).with_user(None)).rstrip("/")
        self._api = api if "v2" in URL(base).parts else f"{api}/v2"
        self._below = f"{URL(self._api).path}/".partition("/v2/")[2].strip(
            "/"
        )  # the start of all its names
        self.turn = partial(web.file_turn, base)
        self._logins: dict[str, tuple[str, float]] = {}  # by name, with when to renew each
        self._exchanges: Flights[tuple[str, float]] = Flights(0)

    async def resolve(self, name: str, tag: str, quota: str = "") -> bytes:
        """By HEAD where that tells, since public registries ration only GETs of manifests."""
        url = f"{self._api}/{name}/manifests/{tag}"
        headers = await self._logged_in(
            name,
            lambda login: self._web.head(url, ACCEPT, source=self.base, login=login, quota=quota),
        )
        stated = digest_in(headers.get("Docker-Content-Digest"))
        return stated or Blob.of((await self._page(name, url, "manifests")).body).digest

    async def manifest(self, name: str, digest: bytes) -> bytes:
        """Not yet compared with the digest."""
        url = f"{self._api}/{name}/manifests/{version_of(digest)}"
        return (await self._page(name, url, "manifests")).body

    async def download(self, name: str, digest: bytes, path: Path) -> None:
        url, download = f"{self._api}/{name}/blobs/{version_of(digest)}", self._web.download
        await self._logged_in(
            name,
            lambda login: download(
                url, path, MAX_FILE_BYTES, source=self.base, login=login, resume=True
            ),
        )

    async def require_blob(self, name: str, digest: bytes) -> None:
        """Raises Absent if it has none."""
        url = f"{self._api}/{name}/blobs/{version_of(digest)}"
        await self._logged_in(
            name, lambda login: self._web.head(url, "*/*", source=self.base, login=login)
        )

    async def tags(self, name: str) -> list[Any]:
        return await self._listed(name, "tags/list", "tags")

    async def referrers(self, name: str, version: str) -> list[Any]:
        """Raises Absent where there is no such API, which registries say in several ways."""
        try:
            return await self._listed(name, f"referrers/{version}", "manifests")
        except Declined as error:
            if error.status not in (400, 405, 406):
                raise
        except Unauthorized as error:
            if error.challenge:
                raise
        raise Absent("it lists no referrers")

    async def _listed(self, name: str, path: str, field: str) -> list[Any]:
        """One field of a list that comes in pages."""
        url, found, room = URL(f"{self._api}/{name}/{path}"), list[Any](), MAX_REPLY
        while (room := room - len((page := await self._page(name, str(url))).body)) > 0:
            found += msgspec.json.decode(page.body)[field] or []
            if not (following := re.search(r'<([^>]*)>\s*;\s*rel="?next', page.links)):
                return found
            url = url.with_query(URL(following[1]).query)  # so that the login stays on this host
        raise Trouble(f"upstream's answer is over the limit of {MAX_REPLY >> 20} MiB")

    async def _page(self, name: str, url: str, quota: str = "") -> WebPage:
        return await self._logged_in(
            name,
            lambda login: self._web.page(url, ACCEPT, source=self.base, login=login, quota=quota),
        )

    async def _logged_in(self, name: str, request: Callable[[str], Awaitable[T]]) -> T:
        """A 404 counts only from a registry. A proxy that has lost its route gives one for all."""
        try:
            return await self._with_token(name, request)
        except NotFound:
            try:
                with suppress(Unauthorized, Blocked):
                    await self._web.page(f"{self._api.rpartition('/v2')[0]}/v2/", source=self.base)
            except NotFound as error:
                raise Trouble(f"no registry answers: {error}") from None
            raise

    async def _with_token(self, name: str, request: Callable[[str], Awaitable[T]]) -> T:
        refused, until = self._logins.get(name, ("", 0))
        try:
            if time.monotonic() < until:
                with suppress(Declined, Blocked):  # as some answer a token that has ended
                    return await request(refused)
            return await request("")
        except Unauthorized as error:
            scheme, _, challenge = error.challenge.partition(" ")
            if scheme.lower() != "bearer":
                raise
        if len(self._logins) >= MAX_TOKENS:
            self._logins.clear()
        token = await self._exchanges.run((name, refused), lambda: self._exchange(name, challenge))
        login, _ = self._logins[name] = token
        try:
            return await request(login)
        except Unauthorized as error:
            why = "it has no such repository, or that needs a login"
            raise Unauthorized(f"{error}: {why}", error.challenge) from None

    async def _exchange(self, name: str, challenge: str) -> tuple[str, float]:
        """The registry says which host takes its login. The token is only ever for pulling."""
        try:
            fields = {k.lower(): v for k, v in parse_keqv_list(parse_http_list(challenge)).items()}
            query = {key: fields[key] for key in fields.keys() & {"service"}}
            scope = f"repository:{f'{self._below}/{name}'.lstrip('/')}:pull"
            realm = URL(fields["realm"]).update_query(query | {"scope": scope})
            if self.base.startswith("https:") and realm.scheme != "https":
                raise ValueError("it is to be had without https")
            login = self._web.login_of(self.base)
            page = await self._web.page(str(realm), source=self.base, login=login)
            given = msgspec.json.decode(page.body, type=_Token, strict=False)
        except (ValueError, LookupError, NotFound) as error:  # a 404 there is none of the image
            raise Trouble(f"{shown(self.base)} gives no token: {error}") from None
        until = time.monotonic() + 0.9 * (given.expires_in or TOKEN_SECONDS)
        return f"Bearer {given.token or given.access_token}", until

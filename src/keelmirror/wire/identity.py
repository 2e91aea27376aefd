"""What a client shows where its configuration has no token: a job's identity, or else a sign-in.

Such a token is renewed often. So a configuration's `token` only says where to get it,
and each call asks `current`.
"""

import base64
import os
import threading
import time
from collections.abc import Mapping
from functools import lru_cache
from hashlib import sha256

import msgspec
import rtoml

from keelmirror.errors import KeelError
from keelmirror.trust.tokens import IDENTITY_SOURCE, MAX_IDENTITY, is_identity, reading_token

FILE, TOKEN = "KEEL_IDENTITY_FILE", "KEEL_IDENTITY_TOKEN"
REQUEST_URL, REQUEST_TOKEN = "ACTIONS_ID_TOKEN_REQUEST_URL", "ACTIONS_ID_TOKEN_REQUEST_TOKEN"
VARIABLES = FILE, TOKEN, REQUEST_URL, REQUEST_TOKEN
PATIENCE = 10
RETRY_SECONDS = 2
TRIES = 3
KEPT = 64

# By hash. One can ask for any audience, also one that writes, so it never reaches a disk.
_request_tokens: dict[str, str] = {}


class NoIdentity(KeelError):
    """There is none that a mirror may be shown."""


class _Claims(msgspec.Struct):
    aud: str | list[str]
    exp: float
    iat: float | None = None


class _Answer(msgspec.Struct):
    value: str


class _Login(msgspec.Struct):
    token: str
    expires: int


class Identity(msgspec.Struct, frozen=True, omit_defaults=True):
    """Where a job's token comes from: one of these places, or none."""

    audiences: tuple[str, ...]  # that can only read
    file: str = ""
    token: str = ""
    url: str = ""  # of GitHub Actions
    request: str = ""  # the hash of the token to ask there with
    login: str = ""  # the file of `keel login`, on a machine that runs no such job

    @classmethod
    def of(cls, audiences: tuple[str, ...], env: Mapping[str, str], login: str = "") -> "Identity":
        if file := env.get(FILE):
            return cls(audiences, file=os.path.abspath(file))
        if token := env.get(TOKEN, "").strip():
            return cls(audiences, token=token.encode(errors="replace").decode())
        if env.get(REQUEST_URL) and env.get(REQUEST_TOKEN):
            return cls(audiences, url=env[REQUEST_URL], request=remember(env[REQUEST_TOKEN]))
        return cls(audiences, login=login)

    def as_token(self) -> str:
        return IDENTITY_SOURCE + base64.b64encode(msgspec.json.encode(self)).decode()


class _Refusals:
    """Why the identity did not get in, if so, for a command that has only seen its calls fail."""

    _latest = "", ""

    def note(self, source: str, cause: str) -> None:
        self._latest = source, cause

    def cause(self, source: str) -> str:
        return self._latest[1] if self._latest[0] == source else ""


refusals = _Refusals()


def remember(request_token: str) -> str:
    _request_tokens[name := sha256(os.fsencode(request_token)).hexdigest()] = request_token
    if len(_request_tokens) > KEPT:
        del _request_tokens[next(iter(_request_tokens))]
    return name


async def current(source: str) -> str:
    """The token to show now. Raises NoIdentity, also for one that could do more than read."""
    identity = _decoded(source)
    if identity.file:
        if not (token := _read(identity.file)):
            raise NoIdentity(f"{FILE}, {identity.file}, is empty")
    elif not (token := identity.token) and not identity.url:
        return _signed_in(identity.login)
    if not identity.audiences:
        raise NoIdentity(
            'the configuration names no audience: add a [[job]] rule with scopes = ["read"] by'
            " `keel admin sign-in`, and give out the public.toml that this writes"
        )
    token = token or await _requested(identity).token()
    if others := set(audiences_of(token)) - set(identity.audiences):
        raise NoIdentity(
            f"the identity token has the audience {min(others)!r}, so no mirror is shown it:"
            f" ask for one with {identity.audiences[0]!r} alone"
        )
    return token


def shown_now(source: str) -> str:
    """It changes whenever `current` may come to stand for someone else."""
    identity = _decoded(source)
    try:
        return _read(path) if (path := identity.file or identity.login) else ""
    except NoIdentity:
        return ""


def is_missing(source: str) -> bool:
    """Whether a configuration has neither a token nor a job's identity."""
    return source.startswith(IDENTITY_SOURCE) and bool(_decoded(source).login)


def _signed_in(path: str) -> str:
    """It is read for each call, so a running agent follows `keel login` and `keel logout`."""
    if not os.path.exists(path):
        raise NoIdentity(
            f"the configuration has no token, and this job has no identity: set {FILE} or {TOKEN},"
            " or on GitHub give it the permission `id-token: write`. A person runs `keel login`"
        )
    try:
        with open(path, encoding="utf-8") as file:
            login = msgspec.convert(rtoml.load(file), _Login)
    except (OSError, ValueError, msgspec.ValidationError):  # whose text may quote the token
        raise NoIdentity(f"cannot read {path}: run `keel login` again") from None
    if login.expires <= time.time():
        raise NoIdentity("your sign-in has ended: run `keel login` again")
    return reading_token(login.token)


def audiences_of(token: str) -> list[str]:
    """Not verified."""
    return [named] if isinstance(named := _claims(token).aud, str) else named or [""]


@lru_cache(KEPT)
def _decoded(source: str) -> Identity:
    text = base64.b64decode(source.removeprefix(IDENTITY_SOURCE))
    return msgspec.json.decode(text, type=Identity)


@lru_cache(KEPT)
def _claims(token: str) -> _Claims:
    try:
        if not is_identity(token):
            raise ValueError
        payload = base64.urlsafe_b64decode(token.split(".")[1] + "==")
        return msgspec.json.decode(payload, type=_Claims)
    except (ValueError, msgspec.DecodeError, RecursionError):
        raise NoIdentity(
            f"the identity token is no JWT of at most {MAX_IDENTITY:,} characters, with an"
            " audience and an expiry"
        ) from None


def _read(path: str) -> str:
    try:
        with open(path, encoding="utf-8-sig", errors="replace") as file:
            return file.read(2 * MAX_IDENTITY).strip()
    except OSError as error:
        raise NoIdentity(f"cannot read {FILE}, {path}: {error.strerror}") from None


class _Requested:
    """GitHub's token. Once half of its life is over, it is renewed while it is still used."""

    def __init__(self, identity: Identity) -> None:
        self._identity, self._token, self._trouble = identity, "", ""
        self._secret = ""  # kept, since many later jobs push it out of the table
        self._renew_at = self._ends = 0.0  # since boot, as the wall clock may be anything
        self._asking: threading.Thread | None = None  # a command may run several event loops

    async def token(self) -> str:
        import asyncio  # a command that only reads its configuration does not need it

        now = time.clock_gettime(time.CLOCK_BOOTTIME)
        if now >= self._renew_at and not (self._asking and self._asking.is_alive()):
            self._asking = threading.Thread(target=self._renew, daemon=True)
            self._asking.start()
        while now >= self._ends and self._asking and self._asking.is_alive():
            await asyncio.sleep(0.002)
        if now >= self._ends:
            raise NoIdentity(f"{REQUEST_URL} gives no identity token: {self._trouble}")
        return self._token

    def _renew(self) -> None:
        from http.client import HTTPException

        for tried in range(TRIES):
            time.sleep(tried * RETRY_SECONDS / TRIES)
            began = time.clock_gettime(time.CLOCK_BOOTTIME)
            try:
                claims = _claims(token := self._ask())
            except (OSError, HTTPException, ValueError, msgspec.DecodeError, NoIdentity) as error:
                self._trouble = str(error)
                continue
            life = claims.exp - (time.time() if claims.iat is None else claims.iat)
            self._token, self._renew_at, self._ends = token, began + life / 2, began + life
            return
        self._renew_at = time.clock_gettime(time.CLOCK_BOOTTIME) + RETRY_SECONDS

    def _ask(self) -> str:
        from urllib import parse, request

        identity = self._identity
        remember(os.environ.get(REQUEST_TOKEN, ""))  # an agent's, from the command that started it
        query = parse.urlencode({"audience": identity.audiences[0]})
        asked = request.Request(identity.url + ("&" if "?" in identity.url else "?") + query)
        secret = self._secret = self._secret or _request_tokens.get(identity.request, "").strip()
        asked.add_unredirected_header("Authorization", f"Bearer {secret}")
        with request.urlopen(asked, timeout=PATIENCE) as answer:
            return msgspec.json.decode(answer.read(2 * MAX_IDENTITY), type=_Answer).value


_requested = lru_cache(KEPT)(_Requested)

"""`keel login` and `keel logout`."""

import fcntl
import os
import threading
import time
import webbrowser
from collections.abc import Iterator
from contextlib import aclosing, contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import TextIO

import click
import msgspec
import tomli_w
import uvloop
from msgspec.structs import replace

from keelmirror.cli.connecting import run_with_client
from keelmirror.cli.options import json_option, timeout_option
from keelmirror.cli.report import finish, note, say
from keelmirror.client.client import Client
from keelmirror.client.writer.login import LoginClient
from keelmirror.client.writer.roster import confirmed
from keelmirror.config import (
    ClientConfig,
    Login,
    Peer,
    earlier_login_path,
    load_client_config,
    login_homes,
    login_path,
    own_login_path,
    read_toml,
)
from keelmirror.disk import make_folders, replace_file
from keelmirror.errors import KeelError, UsageError
from keelmirror.trust.tokens import Grant, token_id
from keelmirror.wire.identity import is_missing
from keelmirror.wire.incidents import utc

MAX_TOKEN = 32 << 10
KEPT_SECONDS = 3600  # of an earlier token after its end, in case the clock has been changed


@click.command()
@click.option("--device", is_flag=True, help="Show a code to enter on another machine.")
@click.option(
    "--identity-token",
    "identity",
    type=click.File(encoding="utf-8-sig", errors="replace"),
    metavar="FILE",
    help="Sign in as the CI job that this token names; - is stdin.",
)
@click.option(
    "--port",
    type=click.IntRange(0, 65535),
    metavar="PORT",
    help="The port that the browser comes back to. By default the cluster's rules say, or any.",
)
@click.option("--print-token", is_flag=True, help="Print it for another tool, and save nothing.")
@json_option
@timeout_option
def login(
    device: bool,
    identity: TextIO | None,
    port: int | None,
    print_token: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """Get a short-lived token from your company's OpenID Connect provider.

    Commands that write or investigate then use it. So do installs, if the configuration has no
    token, as public.toml has none.
    """
    if device and identity:
        raise UsageError("--device is for a person and --identity-token for a job: choose one")
    if port is not None and (device or identity):
        raise UsageError("--port is for signing in with a browser")
    config = load_client_config()

    async def sign_in(client: Client, _: Path) -> tuple[Login, Grant]:
        if is_missing(config.token) and not config.authorities:
            raise KeelError(
                "the configuration has no token, and names no replica to sign in at: ask for the"
                " public.toml that `keel admin sign-in` writes once the rules have [people]"
            )
        replicas = await confirmed(config, await client.replicas(), timeout)
        async with aclosing(LoginClient(replicas, config.ca, timeout)) as asker:
            if identity:
                grant = await asker.as_job(identity.read(MAX_TOKEN).strip())
            elif device:
                grant = await asker.by_device(
                    lambda it: note(f"Open {it.verification_uri} and enter {it.user_code}")
                )
            else:
                grant = await asker.by_browser(_open, port)
        ends = grant.expires + max(asker.ahead, 0)  # a slow clock may be put right before that
        return Login(1, asker.token, ends, replicas, config.intakes), grant

    saved, grant = run_with_client(sign_in, timeout)
    names = grant.publishable
    fields = {"name": grant.name, "scopes": grant.scopes, "names": names, "expires": grant.expires}
    if print_token:
        return finish(as_json, fields | {"token": saved.token}, saved.token)
    make_folders((path := login_path(config)).parent)
    make_folders(login_homes(path.parent))
    with _alone_in(path.parent):
        _keep_for_logout(path)
        replace_file(path, tomli_w.dumps(msgspec.to_builtins(saved)).encode())
        replace_file(own_login_path(path), token_id(saved.token).encode())
    _forget_homes(path.parent)
    limits = {"publish": names, "revoke": grant.stoppable}
    may = ", ".join(
        f"{it} (only {', '.join(limits[it])})" if limits.get(it) and "*" not in limits[it] else it
        for it in grant.scopes
    )
    return finish(as_json, fields, f"{grant.name} may {may}, until {utc(grant.expires)}.")


@contextmanager
def _alone_in(folder: Path) -> Iterator[None]:
    """Of two sign-ins at once, one would be saved nowhere."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        with suppress(OSError):  # some network file systems lock no folder
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def _forget_homes(folder: Path) -> None:
    """Those whose own sign-in is no longer saved."""
    with suppress(FileNotFoundError), _alone_in(folder):
        for each in list(login_homes(folder).glob("[!.]*")):
            with suppress(OSError, ValueError, KeelError):
                latest, identity = folder / f"{each.stem}.toml", each.read_text()
                is_latest = latest.exists() and token_id(read_toml(latest, Login).token) == identity
                if not (is_latest or earlier_login_path(latest, identity).exists()):
                    each.unlink()


def _earlier(path: Path) -> list[Path]:
    return sorted(path.parent.glob(f"{path.stem}.*.earlier"))


def _keep_for_logout(path: Path) -> None:
    """An earlier sign-in's token stays valid, since a command that is running may use it."""
    for each in (*_earlier(path), path):
        with suppress(OSError, KeelError):  # another command has moved it, or it is damaged
            saved = read_toml(each, Login)
            if each == path:
                kept = earlier_login_path(path, token_id(saved.token))
                replace_file(kept, tomli_w.dumps(msgspec.to_builtins(saved)).encode())
            elif saved.expires < time.time() - KEPT_SECONDS:
                each.unlink()


def _open(url: str) -> None:
    note("Sign in here, or use --device if this machine has no browser:", url)
    threading.Thread(target=webbrowser.open, args=[url], daemon=True).start()


@click.command()
@timeout_option
def logout(timeout: float) -> None:
    """End the tokens that `keel login` has saved."""
    path = login_path(config := load_client_config())
    own, unread = {path, *_earlier(path)}, []
    files = [*path.parent.glob("*.toml"), *path.parent.glob("*.earlier")]
    logins = {}
    for each in sorted(files, key=lambda it: (it not in own, it != path)):
        try:
            logins[each] = read_toml(each, Login)
        except KeelError as error:
            unread.append(str(error))

    known: tuple[Peer, ...] = ()  # by this configuration's own sign-ins, which come first

    @cache
    def present_urls() -> set[str]:
        try:
            replicas = known or run_with_client(lambda client, _: client.replicas(), timeout)
        except KeelError as error:
            raise KeelError(
                f"a sign-in is left, since keel cannot tell whether it is this cluster's: {error}"
            ) from None
        return {peer.url for peer in replicas}

    ended = False
    for each, saved in logins.items():
        urls = [peer.url for peer in saved.authorities]
        if each in own:
            known += *saved.authorities, *uvloop.run(_sign_out(config, saved, timeout))
        elif saved.expires < time.time() - KEPT_SECONDS:
            continue
        elif present_urls().intersection(urls):
            # Anyone can list those replicas, so no mirror of this file may say where they are now.
            uvloop.run(_sign_out(replace(config, mirrors=()), saved, timeout))
        else:
            note(
                f"keel: your sign-in at {urls[0]} is left, until {utc(saved.expires)}."
                " Log out with the configuration of that cluster"
            )
            continue
        each.unlink(missing_ok=True)
        ended = True
    _forget_homes(path.parent)
    if unread:
        advice = "next: delete it. An operator can end your tokens with `keel token withdraw`"
        left = (
            "a token whose file cannot be read stays valid until it expires; all others are ended"
        )
        raise KeelError("\n".join([left, *unread, advice]))
    return say("Signed out." if ended else "You are not signed in.")


async def _sign_out(config: ClientConfig, saved: Login, timeout: float) -> tuple[Peer, ...]:
    """Returns the replicas, as they are now."""
    replicas = await confirmed(config, saved.authorities, timeout)
    async with aclosing(LoginClient(replicas, config.ca, timeout, saved.token)) as it:
        await it.sign_out(len(saved.authorities) // 2 + 1)
    return replicas

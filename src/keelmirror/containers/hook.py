"""The hook that a runtime calls before a container starts. spec/containers.md has its rules."""

import marshal
import os
import sys

from keelmirror.containers.bundles import bases_of, images_of
from keelmirror.containers.image import (
    COMMANDS,
    DOUBT_BYTES,
    DOUBTED,
    KNOWN,
    SHIM,
    SOCKET,
    UNREADABLE,
    Image,
    MadeFromFolder,
    UnknownBase,
    UnknownImage,
    parse_json,
    read_json,
)
from keelmirror.install.stop_files import DAMAGED, read_stop
from keelmirror.run.launcher import at_socket

TYPE_CHECKING = False
if TYPE_CHECKING:
    import socket
    from collections.abc import Callable
    from typing import Any

    Bases = Callable[[], list[Image]]
else:  # its wrapper takes milliseconds to build enums
    import _socket as socket


_WAY_OUT = (
    "run it from an image, which `podman import` makes of a folder,"
    " or run `keel setup --containers` again with --allow-unknown-images"
)
_SILENT_SECONDS = 3  # of the agent, which sends a space each second until it has the verdict
_ALONE_SECONDS = 300  # for a process that asks in the agent's place, and has its own limits


def main(home: str, strict: bool, arguments: list[str], allow_unknown: bool = False) -> None:
    """Without arguments, an OCI hook. With them, the command line of a runtime, a shim, `podman`
    or `docker`, which it then runs.
    """
    if not arguments:
        bundle = parse_json(sys.stdin.buffer.read())["bundle"]
    elif (program := os.path.basename(arguments[0])) in COMMANDS:
        if refusal := _refusal_of_command(arguments, home, strict):
            sys.exit(f"keel: {refusal}\nTo examine it, call {arguments[0]} itself.")
        bundle = ""
    else:
        bundle = os.getcwd() if program.startswith(SHIM) else _after("--bundle", arguments)
    if bundle and (refusal := _refusal(bundle, home, strict, allow_unknown)):
        if log := _after("--log", arguments):  # from which containerd takes its message
            import json

            with open(log, "a") as file:
                print(json.dumps({"level": "error", "msg": f"keel: {refusal}"}), file=file)
        sys.exit(f"keel: {refusal}")
    if arguments:
        os.execvp(arguments[0], arguments)


def _after(option: str, arguments: list[str]) -> str:
    return arguments[arguments.index(option) + 1] if option in arguments else ""


def _refusal(bundle: str, home: str, strict: bool, allow_unknown: bool) -> str:
    try:
        images, store = images_of(bundle, home, by_files=not strict)
    except UnknownImage as error:
        if isinstance(error, MadeFromFolder) and (
            stop := _stop(error.images, error.store, home, strict)
        ):
            return stop
        unknown = f"refused a container whose image is not known: {error}; next: {_WAY_OUT}"
        ends_all_builds = isinstance(error, UnknownBase) and not strict
        return "" if allow_unknown or ends_all_builds else unknown
    return _stop(images, store, home, strict)


def _refusal_of_command(arguments: list[str], home: str, strict: bool) -> str:
    from keelmirror.containers.commands import Command

    def refusal() -> str:
        if (images := command.images()) and not os.access(home, os.R_OK | os.X_OK):
            print(f"keel: cannot judge what this copies: {home} is not readable", file=sys.stderr)
        return _stop(images, "", home, strict, lambda: command.bases(images))

    (command := Command(arguments)).pull_unjudged()
    return refusal() if (first := refusal()) and command.pull_ahead() else first


def _stop(
    images: list[Image], store: str, home: str, strict: bool, find_bases: "Bases | None" = None
) -> str:
    if not images:
        return ""
    find_bases = find_bases or (lambda: bases_of(images, store))
    question = {"images": [*map(vars, images)], "store": store, "strict": strict}
    answer = {"refusal": ""}
    try:
        try:
            # The agent may be another user, who cannot read the store.
            if (answer := _ask_agent(question, home))["unlisted"]:
                bases = [*map(vars, find_bases())]
                answer = _ask_agent(question | {"bases": bases}, home) if bases else answer
        except (OSError, EOFError):
            bases = [*map(vars, _stored_bases(find_bases))]
            answer = _ask_mirrors(question | {"bases": bases}, home)
        return str(answer["refusal"])
    except (OSError, EOFError, ValueError, UnknownImage) as error:
        trouble = str(error)
    if saved := next(filter(None, (_saved_refusal(it, home) for it in images)), answer["refusal"]):
        return saved
    if strict:
        name = [*images[0].names, images[0].key][0]
        return f"refused {name}: stale (no fresh verdict for {home}: {trouble})"
    doubtful = [it for it in images if not it.was_allowed(home)]
    others = _known_bases(find_bases, home) if doubtful else []
    return next(filter(None, (_saved_refusal_of_base(it, others, home) for it in doubtful)), "")


def _stored_bases(find_bases: "Bases") -> list[Image]:
    try:
        return find_bases()
    except UnknownImage:
        return []


def _known_bases(find_bases: "Bases", home: str) -> list[Image]:
    """With all that the agent remembers, since a base may have been removed from the store."""
    found, folder = _stored_bases(find_bases), f"{home}/{KNOWN}"
    for key in os.listdir(folder) if os.access(folder, os.R_OK) else ():
        try:
            found.append(Image(**read_json(folder, key)))
        except UNREADABLE:
            continue
    return found


def _saved_refusal_of_base(image: Image, others: list[Image], home: str) -> str:
    """As `judging.Images.stop_of_contents`, by what is on disk."""
    for bases in image.bases_among([it for it in others if it.config != image.config]):
        refusals = {it: _saved_refusal(it, home) for it in bases}
        if any(it.was_allowed(home) for it in bases if not refusals[it]):
            break
        if saved := next(filter(None, refusals.values()), ""):
            name = [*image.names, f"sha256:{image.config}"][0]
            return f"refused {name}: it has the layers of {saved.removeprefix('refused ')}"
    return ""


def _saved_refusal(image: Image, home: str) -> str:
    try:
        with open(f"{home}/{DOUBTED}", "rb") as file:
            doubted = file.read()
    except OSError:
        doubted = b""

    def refusal(digest: str) -> str:
        if (saved := read_stop(home, digest)) is not None:
            try:
                return str(parse_json(saved)["message"])
            except UNREADABLE:
                return f"refused sha256:{digest}: {DAMAGED}"
        # A layer is doubted with any image that has it, so that says nothing of this one.
        if (
            digest in (image.config, *image.manifests)
            and bytes.fromhex(digest)[:DOUBT_BYTES] in doubted
        ):
            return (
                f"refused sha256:{digest}: it was revoked or held, and no newer verdict can be had"
            )
        return ""

    of_indexes = [*map(refusal, image.indexes)]
    return next(filter(None, [*of_indexes * all(of_indexes), *map(refusal, image.own_digests)]), "")


def _ask_agent(question: "dict[str, Any]", home: str) -> "Any":
    connection, line = socket.socket(socket.AF_UNIX), b""
    connection.settimeout(_SILENT_SECONDS)
    try:
        at_socket(home, connection.connect, SOCKET)
        connection.sendall(marshal.dumps(question, 2))
        connection.shutdown(socket.SHUT_WR)
        while more := connection.recv(65536):
            line += more
    finally:
        connection.close()
    return _answer_in(line)


def _ask_mirrors(question: "dict[str, Any]", home: str) -> "Any":
    """In a process that does the agent's part once, as the user whose home it is. An agent that
    was started from here would live in the runtime's namespaces and cgroup.
    """
    import subprocess

    owner = os.stat(home)
    as_owner: dict[str, Any] = {"user": owner.st_uid, "group": owner.st_gid, "extra_groups": ()}
    try:
        done = subprocess.run(
            [sys.executable, "-Im", "keelmirror.agent.images", home],
            input=marshal.dumps(question, 2),
            capture_output=True,
            cwd="/",
            timeout=_ALONE_SECONDS,
            **(as_owner if os.geteuid() == 0 != owner.st_uid else {}),
        )
    except subprocess.TimeoutExpired:  # which shows no outage
        return {"refusal": "refused a container: this machine is too busy to ask for its verdict"}
    if not done.stdout:
        raise ValueError(done.stderr.decode(errors="replace").strip().rpartition("\n")[2])
    return _answer_in(done.stdout)


def _answer_in(line: bytes) -> "Any":
    if not line.strip():
        raise EOFError("the agent has ended")
    if "trouble" in (answer := parse_json(line)):
        raise ValueError(answer["trouble"])
    return answer

"""The hook that a runtime calls before a container starts. spec/containers.md has its rules."""

import marshal
import os
import sys

from keelmirror.containers.bundles import bases_of, images_of
from keelmirror.containers.image import (
    DOUBT_BYTES,
    DOUBTED,
    KNOWN,
    SOCKET,
    UNREADABLE,
    Image,
    UnknownImage,
    parse_json,
    patience,
    read_json,
)
from keelmirror.install.stop_files import DAMAGED, read_stop
from keelmirror.run.launcher import at_socket

TYPE_CHECKING = False
if TYPE_CHECKING:
    import socket
    from typing import Any
else:  # its wrapper takes milliseconds to build enums
    import _socket as socket


def main(home: str, strict: bool, arguments: list[str]) -> None:
    """Without arguments, an OCI hook. With them, a runtime's command line, which it then runs."""
    if not arguments:
        bundle = parse_json(sys.stdin.buffer.read())["bundle"]
    else:
        bundle = _after("--bundle", arguments)
    if bundle and (refusal := _refusal(bundle, home, strict)):
        if log := _after("--log", arguments):  # from which containerd takes its message
            import json

            with open(log, "a") as file:
                print(json.dumps({"level": "error", "msg": f"keel: {refusal}"}), file=file)
        sys.exit(f"keel: {refusal}")
    if arguments:
        os.execvp(arguments[0], arguments)


def _after(option: str, arguments: list[str]) -> str:
    return arguments[arguments.index(option) + 1] if option in arguments else ""


def _refusal(bundle: str, home: str, strict: bool) -> str:
    try:
        images, store = images_of(bundle, home, by_files=not strict)
    except UnknownImage as error:
        return f"refused a container whose image is not known: {error}" if strict else ""
    question = {"images": [*map(vars, images)], "store": store, "strict": strict}
    answer = {"refusal": ""}
    try:
        # The agent may be another user, who cannot read the store.
        if (answer := _ask_agent(question, home, strict))["unlisted"]:
            bases = [*map(vars, bases_of(images, store))]
            answer = _ask_agent(question | {"bases": bases}, home, strict) if bases else answer
        return str(answer["refusal"])
    except (OSError, ValueError, UnknownImage) as error:
        trouble = str(error)
    if saved := next(filter(None, (_saved_refusal(it, home) for it in images)), answer["refusal"]):
        return saved
    if strict and images:
        name = [*images[0].names, images[0].key][0]
        return f"refused {name}: stale (no fresh verdict from the agent of {home}: {trouble})"
    doubtful = [it for it in images if not it.was_allowed(home)]
    others = _known_bases(doubtful, store, home) if doubtful else []
    return next(filter(None, (_saved_refusal_of_base(it, others, home) for it in doubtful)), "")


def _known_bases(images: list[Image], store: str, home: str) -> list[Image]:
    """With all that the agent remembers, since a base may have been removed from the store."""
    try:
        found = bases_of(images, store)
    except UnknownImage:
        found = []
    folder = f"{home}/{KNOWN}"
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


def _ask_agent(question: "dict[str, Any]", home: str, strict: bool) -> "Any":
    connection, line = socket.socket(socket.AF_UNIX), b""
    connection.settimeout(patience(strict) + 1)
    try:
        at_socket(home, connection.connect, SOCKET)
        connection.sendall(marshal.dumps(question, 2))
        connection.shutdown(socket.SHUT_WR)
        while more := connection.recv(65536):
            line += more
    finally:
        connection.close()
    if "trouble" in (answer := parse_json(line)):
        raise ValueError(answer["trouble"])
    return answer

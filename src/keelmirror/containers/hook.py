"""The hook that a runtime calls before a container starts. spec/containers.md has its rules."""

import marshal
import os
import sys

from keelmirror.containers.bundles import image_of
from keelmirror.containers.image import (
    SOCKET,
    UNREADABLE,
    Image,
    UnknownImage,
    parse_json,
    patience,
)
from keelmirror.install.stop_files import DAMAGED, read_stop
from keelmirror.run.launcher import at_socket

TYPE_CHECKING = False
if TYPE_CHECKING:
    import socket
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
        image = image_of(bundle, home)
    except UnknownImage as error:
        return f"refused a container whose image is not known: {error}" if strict else ""
    try:
        return _ask_agent(image, home, strict)
    except (OSError, ValueError) as error:
        trouble = str(error)
    for digest in image.digests:
        if (saved := read_stop(home, digest)) is not None:
            try:
                return str(parse_json(saved)["message"])
            except UNREADABLE:
                return f"refused sha256:{digest}: {DAMAGED}"
    if strict:
        name = [*image.names, image.key][0]
        return f"refused {name}: stale (no fresh verdict from the agent of {home}: {trouble})"
    return ""


def _ask_agent(image: Image, home: str, strict: bool) -> str:
    connection, line = socket.socket(socket.AF_UNIX), b""
    connection.settimeout(patience(strict) + 1)
    try:
        at_socket(home, connection.connect, SOCKET)
        connection.sendall(marshal.dumps({"image": vars(image), "strict": strict}, 2))
        connection.shutdown(socket.SHUT_WR)
        while more := connection.recv(65536):
            line += more
    finally:
        connection.close()
    if "trouble" in (answer := parse_json(line)):
        raise ValueError(answer["trouble"])
    return str(answer["refusal"])

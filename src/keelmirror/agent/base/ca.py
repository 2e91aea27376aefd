"""The agent's private CA, under which it answers in other registries' names.

It must be able to sign for any host, so its key is on no disk. It lies in shared memory, where the
next agent finds it after a crash or an upgrade, until `keel agent --stop`. Importing the
certificate code is slow, so the process that starts an agent makes the CA while the agent loads,
with certificates for the public registries. The agent imports that code only for another host.
The certificates hold at any date, since the wall clock may be put right after they were made.
"""

import os
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from keelmirror.disk import replace_file

_LAST_LINE = b"-----END PRIVATE KEY-----\n"
_NAME = "keel agent"
_CAREFULLY = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK  # anyone can write to that folder


def create() -> bytes:
    """Certificates with their keys, as PEM: the CA's, and then each host's after its name."""
    from keelmirror.ecosystems import ECOSYSTEMS
    from keelmirror.trust import certificates

    own = certificates.new_ca(dated=False)
    hosts = (host for each in ECOSYSTEMS.values() for host in each.public_hosts)
    return own + b"".join(f"{it}\n".encode() + certificate(own, it) for it in hosts)


def certificate(pem: bytes, host: str) -> bytes:
    """A host's, with its key."""
    own, *issued = (part + _LAST_LINE for part in pem.split(_LAST_LINE)[:-1])
    for name, _, found in (part.partition(b"\n") for part in issued):
        if name.decode() == host:
            return found
    from keelmirror.trust import certificates

    # Behind a proxy, npm holds the certificate of an IP address against "localhost".
    is_address = ":" in host or host.replace(".", "").isdecimal()
    return certificates.issue(own, _NAME, host, dated=False, also="localhost" * is_address)


def kept(home: Path) -> bytes:
    """An earlier agent's, or nothing."""
    with suppress(OSError), open(os.open(_keeping_place(home), _CAREFULLY), "rb") as file:
        status = os.fstat(file.fileno())
        if status.st_uid == os.geteuid() and not status.st_mode & 0o077:
            return file.read()
    return b""


def adopt(home: Path, handed: bytes) -> bytes:
    """What was handed over, unless its maker ended first. It is kept for the next agent."""
    pem = handed if _LAST_LINE in handed else create()
    if pem != kept(home):
        forget(home)
        with suppress(OSError):  # then installers will not outlive this agent
            flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
            with open(os.open(_keeping_place(home), flags, 0o600), "wb") as file:
                file.write(pem)
    return pem


def forget(home: Path) -> None:
    with suppress(OSError):
        _keeping_place(home).unlink()


def _keeping_place(home: Path) -> Path:
    name = sha256(os.fsencode(os.path.realpath(home))).hexdigest()[:32]
    return Path(f"/dev/shm/keel-ca-{os.geteuid()}-{name}")


def published_at(folder: Path) -> Path:
    return folder / "trust" / "keel-ca.pem"


def publish(folder: Path, pem: bytes) -> Path:
    """Write the certificate over that of any earlier agent."""
    public = published_at(folder)
    public.parent.mkdir(exist_ok=True)
    replace_file(public, pem[: pem.index(b"-----BEGIN PRIVATE KEY")], sync=False)
    return public

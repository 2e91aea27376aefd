"""The trust store that Java is given: the certificates of SSL_CERT_FILE, and those of its own."""

import base64
import struct
import warnings
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from hashlib import sha1, sha256
from io import BytesIO
from pathlib import Path

from keelmirror.disk import replace_file

PASSWORD = "changeit"  # Java's usual one. The file holds no secret
_JKS = 0xFEEDFEED
_PRIVATE_KEY, _TRUSTED = 1, 2  # the kinds of its entries


def joined(bundle: Path, own: Path | None, password: str, folder: Path) -> str:
    """The path of a file in the JKS format, which every Java reads."""
    times = (it.stat().st_mtime_ns for it in (bundle, own) if it)
    return _joined(bundle, own, password, folder, *times)


@lru_cache(maxsize=16)
def _joined(bundle: Path, own: Path | None, password: str, folder: Path, *_times: int) -> str:
    blocks = bundle.read_bytes().split(b"-----BEGIN CERTIFICATE-----")[1:]
    found = [base64.b64decode(it.partition(b"-----")[0]) for it in blocks]
    # Every command gets this file, so a store that only Java would need must not fail it.
    with suppress(OSError, ValueError, struct.error):
        data = own.read_bytes() if own else b""
        if data:
            found += _in_jks(data) if data[:4] == _JKS.to_bytes(4) else _in_pkcs12(data, password)
    certificates = dict.fromkeys(found)
    store = struct.pack(">III", _JKS, 2, len(certificates)) + b"".join(
        struct.pack(">IH8sQH5sI", _TRUSTED, 8, b"%08d" % at, 0, 5, b"X.509", len(der)) + der
        for at, der in enumerate(certificates)
    )
    seal = sha1(PASSWORD.encode("utf-16-be") + b"Mighty Aphrodite" + store, usedforsecurity=False)
    # A new name for each content, since Gradle's daemon remembers a store by its path.
    path = folder / f"{sha256(store).hexdigest()[:16]}.jks"
    if not path.exists():
        replace_file(path, store + seal.digest(), sync=False)
    return str(path)


def _in_jks(data: bytes) -> Iterator[bytes]:
    stream = BytesIO(data[8:])

    def number(form: str = ">I") -> int:
        return int(struct.unpack(form, stream.read(struct.calcsize(form)))[0])

    def field(form: str = ">I") -> bytes:
        return stream.read(number(form))

    for _ in range(number()):
        kind, _alias, _date = number(), field(">H"), number(">Q")
        if kind == _PRIVATE_KEY:
            field()
        for at in range(number() if kind == _PRIVATE_KEY else 1):
            _type, der = field(">H"), field()
            if not at:  # of a key's chain, Java trusts only the first
                yield der


def _in_pkcs12(data: bytes, password: str) -> list[bytes]:
    from cryptography.hazmat.primitives.serialization import Encoding, pkcs12

    with warnings.catch_warnings(action="ignore"):  # of old roots whose serial number is 0
        try:
            _, own, others = pkcs12.load_key_and_certificates(data, password.encode())
        except ValueError:  # Java's own has no password from release 18 on
            _, own, others = pkcs12.load_key_and_certificates(data, None)
    return [it.public_bytes(Encoding.DER) for it in (own, *others) if it]

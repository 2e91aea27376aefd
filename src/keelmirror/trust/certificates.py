"""A cluster's private certificate authority."""

import ipaddress
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from keelmirror.errors import KeelError, Rejected
from keelmirror.wire.calls import JOINED_UNIT

CA_LIFETIME = timedelta(days=20 * 365)
NODE_LIFETIME = timedelta(days=2 * 365)
JOINED_LIFETIME = timedelta(days=1)
BACKDATED = timedelta(days=365)  # a client whose clock is far behind must still connect
ALWAYS = datetime(1970, 1, 1, 0, 0, 1, tzinfo=UTC), datetime(2200, 1, 1, tzinfo=UTC)
_CA_USAGE = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
_JOINED = x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, JOINED_UNIT)


def new_ca(*, dated: bool = True) -> bytes:
    """A self-signed certificate and its key, as PEM."""
    key = ec.generate_private_key(ec.SECP256R1())
    subject = _name("keel private CA")
    builder = (
        _builder(subject, subject, key.public_key(), CA_LIFETIME if dated else None)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_CA_USAGE, critical=True)
    )
    return _pem(builder.sign(key, hashes.SHA256()), key)


def public_part(pem: bytes) -> str:
    return x509.load_pem_x509_certificate(pem).public_bytes(serialization.Encoding.PEM).decode()


def issue(ca: bytes, name: str, host: str, *, dated: bool = True, also: str = "") -> bytes:
    """A node's certificate and its new key, as PEM."""
    key = ec.generate_private_key(ec.SECP256R1())
    names = [_address(host), *map(x509.DNSName, filter(None, [also]))]
    lifetime = NODE_LIFETIME if dated else None
    return _pem(_for_server(ca, _name(name), key.public_key(), names, lifetime), key)


def new_intermediate(ca: bytes, excluded_hosts: Iterable[str], lifetime: timedelta) -> bytes:
    """A CA that can only certify joined mirrors, and at none of these hosts, with its key as PEM.

    It has the CA's own name. Such a certificate does not count towards the length of a path
    (RFC 5280, 4.2.1.9), which the CA limits to 0.
    """
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.load_pem_x509_certificate(ca).subject
    excluded = [
        x509.IPAddress(ipaddress.ip_network(it.value)) if isinstance(it, x509.IPAddress) else it
        for it in map(_address, excluded_hosts)
    ]
    limits = x509.NameConstraints([x509.DirectoryName(x509.Name([_JOINED]))], excluded or None)
    builder = (
        _builder(name, name, key.public_key(), lifetime)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_CA_USAGE, critical=True)
        .add_extension(limits, critical=True)
    )
    return _pem(_signed(builder, ca), key)


def new_key() -> tuple[bytes, bytes]:
    """A private key as PEM, and its public one as DER."""
    key, form = ec.generate_private_key(ec.SECP256R1()), serialization.PublicFormat
    public = key.public_key().public_bytes(serialization.Encoding.DER, form.SubjectPublicKeyInfo)
    return _secret(key), public


def issue_for_joined(intermediate: bytes, name: str, url: str, public: bytes) -> bytes:
    """A joined mirror's certificate and then the intermediate's, as PEM."""
    try:
        key = serialization.load_der_public_key(public)
    except (ValueError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, ec.EllipticCurvePublicKey):
        raise Rejected("a mirror's key must be an elliptic curve's, in DER")
    subject, names = x509.Name([_JOINED, *_name(name)]), [_address(urlsplit(url).hostname or "")]
    certificate = _for_server(intermediate, subject, key, names, JOINED_LIFETIME)
    return certificate.public_bytes(serialization.Encoding.PEM) + public_part(intermediate).encode()


def exclusion(intermediate: bytes, url: str) -> str:
    """The excluded host that covers an address, if any. X.509 excludes a name's subdomains too."""
    extensions = x509.load_pem_x509_certificate(intermediate).extensions
    own = _address(urlsplit(url).hostname or "").value
    limits = extensions.get_extension_for_class(x509.NameConstraints).value
    for it in limits.excluded_subtrees or ():
        host = str(it.value).partition("/")[0]
        if f".{own}".endswith(f".{host}"):
            return host
    return ""


def _address(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.rstrip("."))  # as TLS names a host


def _for_server(
    ca: bytes,
    subject: x509.Name,
    key: ec.EllipticCurvePublicKey,
    names: list[x509.GeneralName],
    lifetime: timedelta | None,
) -> x509.Certificate:
    builder = (
        _builder(subject, x509.load_pem_x509_certificate(ca).subject, key, lifetime)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
    )
    return _signed(builder, ca)


def _signed(builder: x509.CertificateBuilder, ca: bytes) -> x509.Certificate:
    signer = serialization.load_pem_private_key(ca, None)
    if not isinstance(signer, ec.EllipticCurvePrivateKey):
        raise KeelError("the CA's key is not one that keel made")
    issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key())
    return builder.add_extension(issuer, critical=False).sign(signer, hashes.SHA256())


def _name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)])


def _builder(
    subject: x509.Name,
    issuer: x509.Name,
    public: ec.EllipticCurvePublicKey,
    lifetime: timedelta | None,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    start, end = (now - BACKDATED, now + lifetime) if lifetime else ALWAYS
    return x509.CertificateBuilder(
        issuer, subject, public, x509.random_serial_number(), start, end
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(public), critical=False)


def _pem(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM) + _secret(key)


def _secret(key: ec.EllipticCurvePrivateKey) -> bytes:
    pem = serialization.Encoding.PEM
    return key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())

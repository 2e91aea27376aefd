"""The standard package URL of an image, as scanners print it. Its repository is a qualifier."""

from urllib.parse import parse_qsl

from keelmirror.ecosystems.linked import digest_in
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError

_DOCKER_HUB = "docker.io", "index.docker.io", "registry-1.docker.io", "registry.hub.docker.com"


def read_standard_url(text: str) -> Target | None:
    """None for any other text. The target has a `digest`, since its repository is only a hint."""
    start, _, query = text.partition("?")
    qualifiers = {key.lower(): value for key, value in parse_qsl(query)}
    if not start.lower().startswith("pkg:oci/") or not qualifiers or "file_name" in qualifiers:
        return None
    named = parse_target(start)
    if not (digest := digest_in(named.version)):
        raise KeelError("with qualifiers, an image's package URL needs @sha256:HEX")
    project = repository_at(qualifiers.get("repository_url", ""), named.project)
    return Target(OCI.name, project, named.version, digest=digest)


def repository_at(url: str, name: str) -> str:
    """A `repository_url` may end in the name, or be only the place that has it."""
    place = url.lower().rpartition("://")[2].strip("/")
    if not f"/{place}".endswith(f"/{name}"):
        place = f"{place}/{name}".lstrip("/")
    host, _, path = place.partition("/")
    if host == "hub.docker.com":  # its web pages
        host, path = "docker.io", path.removeprefix("r/").removeprefix("_/")
    if host in _DOCKER_HUB:
        place = f"docker.io/{path if '/' in path else f'library/{path}'}"
    return OCI.normalize(place)

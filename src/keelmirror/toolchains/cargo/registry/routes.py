"""The paths of a sparse index, its downloads, and the part of the web API that writes."""

from keelmirror.ecosystems.cargo import NAME, VERSION
from keelmirror.toolchains.registry.interface import BY_SHAPE, MARKED, READ, Route, lazily

# The folders repeat the start of the name, which tells them from the index's own path.
_INDEX_FILE = (
    r"(1/(?=.\Z)|2/(?=..\Z)|3/(?P<a>[^/])/(?=(?P=a)..\Z)"
    r"|(?P<b>[^/]{2})/(?P<c>[^/]{2})/(?=(?P=b)(?P=c)))"
    rf"(?P<name>{NAME})"
)
_RELEASE = rf"(?P<name>{NAME})/(?P<version>{VERSION})"
_FILE = rf"(.*?/)??((?P<digest>[0-9a-f]{{64}})/)?(?P<name>{NAME})-(?P<version>{VERSION})\.crate"
ROUTES = [
    Route(
        methods,
        pattern,
        lazily("keelmirror.toolchains.cargo.registry.handlers", name),
        MARKED if methods == READ else None,
    )
    for methods, pattern, name in (
        (READ, r"config\.json", "config"),
        (READ, _INDEX_FILE, "index_file"),
        (READ, _FILE, "download"),
        (READ, rf"(.*/)?{_RELEASE}/download", "download"),
        (("PUT",), "api/v1/crates/new", "publish"),
        (("DELETE",), f"api/v1/crates/{_RELEASE}/yank", "yank"),
        (("PUT",), f"api/v1/crates/{_RELEASE}/unyank", "yank"),
    )
]
ROUTES.append(
    Route(
        READ,
        r"(?P<path>.*[0-9]\.[0-9]+\.[0-9].*)",
        lazily("keelmirror.toolchains.cargo.registry.handlers", "other_download"),
        BY_SHAPE,
    )
)

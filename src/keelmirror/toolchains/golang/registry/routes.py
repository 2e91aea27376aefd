"""The paths of a module proxy."""

from keelmirror.toolchains.registry.interface import MARKED, READ, Route, lazily

# `keel run` puts GONOPROXY into the proxy's address, in hex. The next source is then `direct`.
_PRIVATE = r"(@private/(?P<private>([0-9a-f]{2})+)/)?"
_MODULE = rf"{_PRIVATE}(?P<path>[^@]+)"
_DATABASE = rf"{_PRIVATE}sumdb/(?P<database>[^/]+)"
_TILE = r"tile/\d+/(\d+|data)(/x\d{3})*/\d{3}(\.p/\d+)?"
_HANDLERS = {
    rf"{_DATABASE}/(?P<rest>supported|latest|{_TILE})": "serve_database",
    rf"{_DATABASE}/lookup/(?P<path>[^@]+)@(?P<version>[^/]+)": "serve_lookup",
    rf"{_MODULE}/@v/list": "serve_list",
    rf"{_MODULE}/@latest": "serve_latest",
    rf"{_MODULE}/@v/(?P<file>[^/]+\.info)": "serve_info",
    rf"{_MODULE}/@v/(?P<file>[^/]+\.(mod|zip))": "serve_file",
}
ROUTES = [
    Route(READ, pattern, lazily("keelmirror.toolchains.golang.registry.handlers", name), MARKED)
    for pattern, name in _HANDLERS.items()
]

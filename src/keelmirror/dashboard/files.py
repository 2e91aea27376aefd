"""The static files of a page, and the headers under which a publisher's text stays text."""

from importlib.resources import files
from importlib.resources.abc import Traversable

from aiohttp import web

TYPES = {"js": "text/javascript", "css": "text/css", "svg": "image/svg+xml"}
HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": (
        "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; "
        "img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "Cross-Origin-Opener-Policy": "same-origin",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


class PageFiles:
    """The incident page's, and over them those of any other folder.

    They are read now, so that an upgrade under a running process does not mix two releases.
    """

    def __init__(self, *more: Traversable) -> None:
        folders = files(__package__).joinpath("static"), *more
        self._files = {it.name: it.read_text("utf-8") for each in folders for it in each.iterdir()}
        self.shell = self._files["index.html"]

    async def serve(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        if name not in self._files or not (kind := TYPES.get(name.rpartition(".")[2])):
            raise web.HTTPNotFound
        return web.Response(text=self._files[name], content_type=kind, headers=HEADERS)

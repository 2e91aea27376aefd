"""What else a pasted text may mean: a line of a manifest, a folder, an import or an address."""

import re
from collections.abc import Iterator

_QUOTED = re.compile(r"""["']([^"']++)["']""")
_KEY_AND_VERSION = re.compile(r"""([\w.-]++) *+=.*?["']([^\w"']*+\d[^"']*+)""")
_DECORATION = re.compile(r"^(require|-) |\s(//|#).*|</?\w++>|(?<=\S):(?= )|^.*node_modules/")
_FOLDER = re.compile(r"(.+?)-(v?\d++\.[\w.+!-]+?)(\.(dist|egg)-info)?/?")
# The word before a package's name in the address of its page.
_PAGES = {
    "project": "pypi",
    "simple": "pypi",
    "package": "npm",
    "crates": "cargo",
    "crate": "cargo",
    "artifact": "maven",
}
_PAGE = re.compile(rf"/({'|'.join(_PAGES)})/(.+)")
_NPM_REGISTRY = re.compile(r"^registry\.(npmjs\.(org|com)|yarnpkg\.com)/")
_IMPORT = re.compile(r"(?:pkg\.go\.dev/)?([\w-]++\.[^\s@]++)(?:@(v[^/\s]++).*)?")
MAX_DEPTH = 10  # of a module's path
_REFUSED = re.compile(r"\brefused (\S+): (?:revoked|held|stale|unlisted|unavailable)\b")
_TARGET = re.compile(r"""\bpkg:[a-z]+/[^\s"'`<>]+|(?<![\w@])sha256:[0-9a-f]{64}""")


def subject_of(text: str) -> str:
    """What a refusal or a sentence is about, without the punctuation after it. Or else the text."""
    if refused := _REFUSED.search(text):
        return refused[1]
    if (named := _TARGET.search(text)) and (named.start() or named[0][-1] in ":;,.)]"):
        return named[0].rstrip(":;,.)]")
    return text


def other_meanings(text: str) -> Iterator[str]:
    """The likeliest first, each as a name that a version may follow."""
    lines = [" ".join(_QUOTED.findall(text)), text]
    if assigned := _KEY_AND_VERSION.match(text):
        lines.insert(0, " ".join(assigned.groups()))
    for line in filter(None, (_DECORATION.sub(" ", it).strip() for it in lines)):
        yield line
        if folder := _FOLDER.fullmatch(line):
            yield f"{folder[1]} {folder[2]}"
        yield from _of_address(re.split("[?#]", line.rpartition("://")[2])[0])


def _of_address(address: str) -> Iterator[str]:
    if page := _PAGE.search(_NPM_REGISTRY.sub("/package/", address)):
        kind, parts = _PAGES[page[1]], page[2].strip("/").split("/")
        end = 2 if kind == "maven" or parts[0].startswith("@") else 1
        version = next((it for it in parts[end:] if it[:1].isdigit()), "")
        yield f"{kind}/{'/'.join(parts[:end])} {version}"
    if imported := _IMPORT.fullmatch(address):
        parts = imported[1].strip("/").split("/")[:MAX_DEPTH]
        for end in range(len(parts), 0, -1):
            yield f"golang/{'/'.join(parts[:end])} {imported[2] or ''}"

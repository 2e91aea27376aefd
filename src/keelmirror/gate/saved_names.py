"""The names under which curl or wget may save its answers, going by its words."""

import os
import re
from contextlib import suppress
from urllib.parse import unquote

# With these, a server, a list or a pattern gives the names, or a descriptor leads to the file.
_OF_BOTH = r"/dev/(fd/|stderr)|/proc/|remote.?h|content.?disp|trust.?server|recursive"
_OTHER_NAMES = {
    "curl": rf"^-[a-zA-Z#]*[JK]|^--(config|expand)|^[^-]\S*[./]\S*[{{[]|#\d|{_OF_BOTH}",
    "wget": rf"^-[a-zA-Z]*[eimprE]|^--(config|exec|input|mirror|page|adjust|default)|{_OF_BOTH}",
}
_SETTINGS = {"curl": (".curlrc", "curlrc", ".config/curlrc"), "wget": (".wgetrc",)}


def saved_names(words: list[str]) -> re.Pattern[str] | None:
    """None if any name may be one."""
    if (program := os.path.basename(words[0])) not in _OTHER_NAMES:
        return None
    if any(re.search(_OTHER_NAMES[program], it) for it in words[1:]) or _has_naming(program):
        return None
    names = {"index.html", "curl_response"}  # for an address that has none
    for word in words[1:]:
        value = re.sub(r"^-[a-zA-Z#]*?[oO]|^--[\w-]+=", "", word).partition("#")[0]
        for path in (word, value, value.partition("?")[0]):
            names.update((last := os.path.basename(path), unquote(last)))
    # wget keeps the query, and both may number a name that is taken.
    return re.compile(rf"({'|'.join(map(re.escape, names - {''}))})(\?.*)?(\.\d+)?")


def _has_naming(program: str) -> bool:
    """In the user's settings."""
    for home in filter(None, map(os.environ.get, ("CURL_HOME", "XDG_CONFIG_HOME", "HOME"))):
        for name in _SETTINGS[program]:
            with suppress(OSError), open(f"{home}/{name}", "rb") as file:
                if re.search(rf"(?im)^\s*-\w*[JKo]|output|{_OF_BOTH}", os.fsdecode(file.read())):
                    return True
    return False

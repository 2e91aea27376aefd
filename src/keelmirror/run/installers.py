"""The installers that `keel run` knows, from every ecosystem."""

import os
import re
from collections.abc import Iterable, Sequence

from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.gate.interpreters import own_words
from keelmirror.toolchains import SUPPORT
from keelmirror.toolchains.installers.installer import Installer, plain_name

TOOLCHAINS = {name: each.toolchain() for name, each in SUPPORT.items()}
INSTALLERS = [installer for each in TOOLCHAINS.values() for installer in each.installers]
INTERPRETERS = ("python", "pypy", "node", "nodejs", "java", "sh", "bash", "dash")
PUBLIC_REGISTRIES = frozenset(host for each in ECOSYSTEMS.values() for host in each.public_hosts)


def _any_of(patterns: Iterable[str]) -> str:
    return "|".join(filter(None, patterns))


INTERPRETER = re.compile(_any_of(it.interpreters for it in TOOLCHAINS.values()))
UPLOADERS = _any_of(it.uploaders for it in TOOLCHAINS.values())
SOURCE_KEYS = _any_of(["index|registry", *(it.source_keys for it in TOOLCHAINS.values())])


def installer_named(name: str) -> Installer | None:
    return next((each for each in INSTALLERS if each.answers_to(name)), None)


def installer_in(words: Sequence[str]) -> tuple[Installer | None, int]:
    """The one that a command starts, and which word names it."""
    name = plain_name(words[0])
    words = own_words(name, [*words]) if name in INTERPRETERS else words[:1]
    for at, word in enumerate(words):
        if module := re.fullmatch(r"-[^-m]*m(.*)", word):
            name = module[1] or "".join(words[at + 1 : at + 2])
            return installer_named(name.partition(".")[0]), at + (not module[1])
        if not word.startswith("-") and (installer := installer_named(os.path.basename(word))):
            return installer, at
    return None, 0

"""What Maven and Gradle share: Java reads no variable for proxies or certificates."""

import os
import pwd
import re
import shutil
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

from keelmirror.toolchains.installers.installer import (
    AgentAccess,
    Installer,
    Invocation,
    Plan,
)
from keelmirror.toolchains.maven.installers import trust_store

if TYPE_CHECKING:
    from keelmirror.toolchains.maven.installers.graph import Wanted

CACHE = "KEEL_JVM_CACHE"
LAST_OPTIONS = "_JAVA_OPTIONS"  # which count after those of the command line
START, _END = "-Dkeel.options=start", "-Dkeel.options=end"
STORE = "javax.net.ssl.trustStore"
_VALUE = r"""(?:"([^"]*)|'([^']*)|([^\s"']*))"""


@dataclass(kw_only=True)
class JvmPlan(Plan):
    wanted: "Wanted"

    @property
    def fetches_ahead(self) -> bool:
        return True


class JvmInstaller(Installer):
    ecosystem = "maven"
    suffixes = ("jar",)
    mark: str  # how an argument starts that its script gives to the JVM

    def is_running(self, call: Invocation) -> bool:
        return call.name == "java" and any(it.startswith(self.mark) for it in call.arguments)

    def caches(self, cache: Path) -> dict[str, Path]:
        return {CACHE: cache}

    def downloads_only_packages(self, call: Invocation) -> bool:
        return False


def properties(env: Mapping[str, str], access: AgentAccess) -> dict[str, str]:
    host, _, port = access.url.removeprefix("http://").partition(":")
    return {
        **{f"{scheme}.proxyHost": host for scheme in ("http", "https")},
        **{f"{scheme}.proxyPort": port for scheme in ("http", "https")},
        **{f"{scheme}.nonProxyHosts": "" for scheme in ("http", "https")},  # nor loopback
        STORE: trust_store.joined(Path(env["SSL_CERT_FILE"]), *_own_store(env), access.ca.parent),
        f"{STORE}Type": "JKS",
        f"{STORE}Password": trust_store.PASSWORD,
    }


def _own_store(env: Mapping[str, str]) -> tuple[Path | None, str]:
    """The one that Java would trust without keel, and its password."""
    names = "JAVA_TOOL_OPTIONS", "JAVA_OPTS", "MAVEN_OPTS", "GRADLE_OPTS"
    options = " ".join(with_options(env.get(it, ""), []) for it in names)
    found = re.findall(rf"-D{STORE}(Password)?={_VALUE}", options)
    stated = {name: "".join(value) for name, *value in found}
    paths = [Path(env.get("PWD", "/"), stated[""])] if stated.get("") else []
    if not paths and (java := shutil.which("java", path=_java_path(env))):
        home, stores = Path(java).resolve().parents[1], ("jssecacerts", "cacerts")
        paths = [home / lib / "security" / it for lib in ("lib", "jre/lib") for it in stores]
    return next(filter(os.path.isfile, paths), None), stated.get("Password", trust_store.PASSWORD)


def _java_path(env: Mapping[str, str]) -> str:
    return f"{env['JAVA_HOME']}/bin" if env.get("JAVA_HOME") else env.get("PATH", "")


def with_options(own: str, options: Sequence[str]) -> str:
    """After the user's, so that they count, and instead of those of an outer `keel run`."""
    before, _, rest = own.partition(START)
    words = before.strip(), rest.partition(_END)[2].strip(), START, *options, _END
    return " ".join(filter(None, words))


def user_home(env: Mapping[str, str], *options: str) -> Path:
    """Java's, which does not follow HOME."""
    text = " ".join([env.get("JAVA_TOOL_OPTIONS", ""), *options, env.get(LAST_OPTIONS, "")])
    if stated := re.findall(r"""-Duser\.home=["']?([^\s"']+)""", text):
        return Path(stated[-1])
    try:
        return Path(pwd.getpwuid(os.getuid()).pw_dir)
    except KeyError:
        return Path(env.get("HOME", "/"))


def take_option(arguments: Sequence[str], short: str, long: str) -> tuple[str, list[str]]:
    """Its first value, and the other arguments."""
    values, others, words = [], [], iter(arguments)
    for word in words:
        name, equals, value = word.partition("=")
        if name in (short, long, long[1:]):
            values.append(value if equals else next(words, ""))
        elif word.startswith(short) and re.search("[./]", word[len(short) :]):  # as no option has
            values.append(word[len(short) :])
        else:
            others.append(word)
    return "".join(values[:1]), others

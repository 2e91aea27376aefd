"""The distribution that a wrapper runs, which may be an artifact like any other."""

import re
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

from keelmirror.ecosystems.maven.paths import file_at
from keelmirror.ecosystems.pins import Holding, Pin, read_text
from keelmirror.toolchains.installers.installer import Invocation


def property_in(path: Path, name: str) -> str:
    """Of a file of Java properties, which need not be there."""
    text = read_text(path, errors="replace") if path.is_file() else ""
    values = re.findall(rf"^[ \t]*{re.escape(name)}[ \t]*[=: ][ \t]*(.*?)\s*$", text, re.MULTILINE)
    return re.sub(r"\\(.)", r"\1", "".join(values[-1:]))


def started_from(call: Invocation) -> Iterator[Holding]:
    """The distribution, if a wrapper has started this JVM."""
    words = "\n".join(call.arguments)
    if found := re.search(r"(?m)(?:^|:)(/[^:\n]*gradle/wrapper/gradle-wrapper)\.jar$", words):
        yield from _distribution(Path(f"{found[1]}.properties"))
    is_wrapped = re.search(r"maven\.home=.*/wrapper/dists/|\.MavenWrapperMain", words)
    if is_wrapped and (found := re.search(r"multiModuleProjectDirectory=(/.*)", words)):
        yield from _distribution(Path(found[1], ".mvn/wrapper/maven-wrapper.properties"))


def _distribution(settings: Path) -> Iterator[Holding]:
    """The wrapper keeps it unpacked, and asks nobody again. Its address does not show where the
    group begins, so every start counts.
    """
    parts = unquote(urlsplit(property_in(settings, "distributionUrl")).path).split("/")
    files = filter(None, (file_at(parts[at:]) for at in range(len(parts) - 3)))
    pins = [Pin(it.release, filenames=(it.filename or "",)) for it in files]
    if re.fullmatch("[0-9a-fA-F]{64}", digest := property_in(settings, "distributionSha256Sum")):
        pins.append(Pin(None, (bytes.fromhex(digest),)))
    if pins:
        yield Holding(settings, tuple(pins), "name another version as its distributionUrl")

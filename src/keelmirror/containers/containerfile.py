"""The images whose files a Containerfile or a Dockerfile copies or runs."""

import re
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

_VARIABLE = re.compile(r"\$(?:(\w+)|\{(\w+)(?::?([-+])([^{}]*))?\})")
_HEREDOC = re.compile(r"""(?<!\S)\d*<<-?["']?([^\s"'<]+)""")
_SOURCE = re.compile(r"""--(?:mount=(?:\S*,)?)?from=["']?([^\s,"']+)""", re.IGNORECASE)
_IMAGE_CONTEXT = re.compile("(?:docker|docker-image|container-image)://(.+)")


@dataclass
class Build:
    """What its command line says."""

    arguments: dict[str, str] = field(default_factory=dict)
    predefined: dict[str, str] = field(default_factory=dict)  # arguments that need no ARG
    contexts: dict[str, str] = field(default_factory=dict)  # which replace stages and images
    target: str = ""
    first_base: str = ""  # in place of the file's
    drops_layers: bool = False  # the result does not show its base, as an archive of its files


@dataclass
class _Stage:
    name: str
    base: str
    sources: list[str] = field(default_factory=list)
    runs: bool = False


def images_used(text: str, build: Build) -> list[str]:
    """By the stages that the target needs. Not the result's own base while no step runs on that,
    since a fix may add files to a stopped image, and the hook knows the result by its layers.
    """
    stages, found, seen = _stages(text, build), dict[str, None](), set[tuple[int, bool]]()

    def stage_of(name: str) -> int | None:
        named = (at for at, it in enumerate(stages) if name.lower() in (it.name, str(at)))
        return next(named, None)

    last = stage_of(build.target) if build.target else len(stages) - 1
    waiting = [] if last is None or last < 0 else [(last, build.drops_layers)]
    for at, is_used in waiting:
        if (at, is_used) in seen:
            continue
        seen.add((at, is_used))
        stage = stages[at]
        for position, name in enumerate((stage.base, *stage.sources)):
            counts, other = bool(position) or is_used or stage.runs, stage_of(name)
            if name in build.contexts:
                if counts and (image := _IMAGE_CONTEXT.fullmatch(build.contexts[name])):
                    found[image[1]] = None
            elif other is not None and (position or other < at):
                waiting.append((other, counts))
            elif counts and name not in ("", "scratch"):
                found[name] = None
    return [*found]


def _stages(text: str, build: Build) -> list[_Stage]:
    stages: list[_Stage] = []
    outer = inner = build.predefined | build.arguments
    for verb, words in _instructions(text):
        if verb == "ARG":
            for name, has_default, default in (it.partition("=") for it in words):
                value = _expanded(default, inner) if has_default else outer.get(name, "")
                inner[name] = build.arguments.get(name, value)
        elif verb == "FROM" and (words := [it for it in words if not it.startswith("--")]):
            base = (not stages and build.first_base) or _expanded(words[0], outer)
            stages.append(_Stage(words[-1].lower() if words[2:] else "", base))
            inner = dict(outer)
        elif verb in ("COPY", "ADD", "RUN") and stages:
            stages[-1].runs |= verb == "RUN"
            for word in words:
                if not word.startswith("--"):
                    break
                if source := _SOURCE.match(_expanded(word, inner)):
                    stages[-1].sources.append(source[1])
    return stages


def _instructions(text: str) -> Iterator[tuple[str, list[str]]]:
    escape = "`" if re.match(r"(#.*\n)*#\s*escape\s*=\s*`", text, re.IGNORECASE) else "\\"
    lines, at, whole = text.splitlines(), 0, ""
    while at < len(lines):
        line, at = lines[at].rstrip(), at + 1
        if not line or line.lstrip().startswith("#"):
            continue
        whole += line.removesuffix(escape)
        if line.endswith(escape) and at < len(lines):
            continue
        for end in _HEREDOC.findall(whole):
            ends = (it for it in range(at, len(lines)) if lines[it].lstrip("\t") == end)
            at = next(ends, at - 1) + 1
        (verb, *words), whole = whole.split() or [""], ""
        yield verb.upper(), words


def _expanded(word: str, variables: Mapping[str, str]) -> str:
    def value(found: re.Match[str]) -> str:
        own = variables.get(found[1] or found[2], "")
        other = _expanded(found[4] or "", variables)
        return (own and other) if found[3] == "+" else own or other

    return _VARIABLE.sub(value, re.sub("[\"']", "", word))

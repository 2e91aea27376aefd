"""Which of a project's lists of requirements were not installed in its environment."""

import re
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, read_bytes
from keelmirror.machine.pypi.holdings import environment
from keelmirror.machine.pypi.requirements import (
    CONSTRAINTS,
    EDITABLES,
    INCLUDES,
    RequirementLine,
    parse_requirement,
    read_requirements,
)

_SEEDS = {"pip", "setuptools", "wheel"}  # which a new environment may have
_REQUIRED = re.compile(r"(?mi)^Requires-Dist:[ \t]*+([\w.-]++)")


def unused_lists(site: Path, lists: set[Path], env: Mapping[str, str]) -> set[Path]:
    """Those of which nothing is installed, provided that the others explain all that is.

    A package that nothing asks for may be left from an earlier state of any list.
    """
    with suppress(*READ_ERRORS):
        lines = {it: list(read_requirements(it, env)) for it in lists if it.is_file()}
        pins = environment(site).pins if lines else ()
        installed = {it.release.project for it in pins if it.release}
        naming = (
            it for each in lines.values() for it in each if it.option in INCLUDES + CONSTRAINTS
        )
        included = {Path(it.value).name for it in naming}
        unused = {
            path
            for path, each in lines.items()
            if path.name not in included and "constraint" not in path.name
            if _stands_alone(each) and installed.isdisjoint(_projects(each))
        }
        asked = _SEEDS.union(*map(_projects, lines.values()))
        if unused and installed <= asked | _dependencies(site):
            return unused
    return set()


def _projects(lines: list[RequirementLine]) -> set[str]:
    return {parse_requirement(it.value).project for it in lines if not it.option}


def _stands_alone(lines: list[RequirementLine]) -> bool:
    """Whether it names all that it asks for, and installs something on every platform."""
    if "" in _projects(lines) or any(it.option in INCLUDES + EDITABLES for it in lines):
        return False
    return any(not it.option and ";" not in it.value for it in lines)


def _dependencies(site: Path) -> set[str]:
    texts = (read_bytes(it).decode(errors="replace") for it in site.glob("*.dist-info/METADATA"))
    return {parse_requirement(it).project for text in texts for it in _REQUIRED.findall(text)}

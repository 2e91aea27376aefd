"""The audit protocol of Yarn 1 and pnpm 10, which send a tree where npm sends a list."""

import re
from collections import Counter
from collections.abc import Iterator
from typing import Any

import msgspec

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.semver_ranges import satisfies

_SEVERITIES = ("info", "low", "moderate", "high", "critical")
_NO_VERSION = "<0.0.0"
_MOST_PATHS = 100

Paths = dict[str, dict[str, list[str]]]  # to each version of each name


class Tree(msgspec.Struct):
    version: str | None = None
    dependencies: "dict[str, Tree]" = {}


def paths_in(tree: Tree) -> Paths:
    def walk(tree: Tree, above: str) -> Iterator[tuple[str, str, str]]:
        for name, below in tree.dependencies.items():
            yield name, below.version or "", above + name
            yield from walk(below, f"{above}{name}>")

    found: Paths = {}
    for name, version, path in walk(tree, ""):
        if semver.clean(version) and not name.startswith("."):  # pnpm's name for the project
            found.setdefault(name, {}).setdefault(version, []).append(path)
    return found


def report(paths: Paths, listed: dict[str, list[dict[str, Any]]]) -> dict[str, Any]:
    """`listed` has the advisories for each name, as the newer protocol gives them."""
    advisories, actions, counts = {}, [], Counter(dict.fromkeys(_SEVERITIES, 0))
    for name, advisory in ((each, it) for each in paths for it in listed.get(each, ())):
        versions, number = advisory["vulnerable_versions"], advisory["id"]
        findings: list[dict[str, Any]] = [
            {"version": version, "paths": each[:_MOST_PATHS]}
            for version, each in paths[name].items()
            if satisfies(version, versions, prereleases=True)
        ]
        if not findings:
            continue
        fixed = re.search(r"<\s*(\d\S*)$", versions)
        advisories[str(number)] = (
            {"cves": [], "url": ""}
            | advisory
            | {
                "module_name": name,
                "findings": findings,
                "patched_versions": f">={fixed[1]}" if fixed else _NO_VERSION,
                "github_advisory_id": advisory.get("url", "").rpartition("/")[2],
            }
        )
        resolves = [{"id": number, "path": path} for it in findings for path in it["paths"]]
        actions.append({"action": "review", "module": name, "resolves": resolves})
        counts[advisory["severity"]] += len(findings)
    total = sum(map(len, paths.values()))
    totals = {"dependencies": total, "devDependencies": 0, "optionalDependencies": 0}
    metadata = {"vulnerabilities": dict(counts), **totals, "totalDependencies": total}
    return {"actions": actions, "advisories": advisories, "muted": [], "metadata": metadata}

"""Running the install scripts of a tree that keel has laid, as pnpm does.

pnpm is one program, whose runner cannot be called alone. tests/install/test_js_scripts.py
compares the order, the variables and the resulting tree with its own.
"""

import json
import os
import re
import shutil
import sys
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from keelmirror.install.trees.npm.shims import CommandFolders
from keelmirror.toolchains.npm.scan.project import settings

if TYPE_CHECKING:
    from keelmirror.install.gated import GatedRunner

SKIPPED_SCRIPT = "npx only-allow pnpm"
_WITHHELD = re.compile(r"npm_package_|p?npm_config_([_/@]|.*:_)|NODE$")  # credentials among them
_EXPORTED = "name", "version", "config", "engines", "bin"


class Build(NamedTuple):
    folder: str  # of the package or the project
    events: tuple[str, ...]
    after: frozenset[str]  # the keys of the builds that it waits for
    path: tuple[str, ...]  # more folders of commands
    # If it is optional, what goes should it fail: the links to it, and its folder.
    discarded: tuple[str, ...] = ()


class _Script(NamedTuple):
    event: str
    text: str


@dataclass
class PnpmScripts:
    """Paths are relative to `base`."""

    base: str
    major: int  # pnpm's version
    packages: dict[str, Build]  # by key
    projects: dict[str, Build]  # by folder
    commands: CommandFolders
    built: dict[str, bytes]  # the files to write once the packages are built
    ended: dict[str, bytes]  # and once the projects are
    variables: dict[str, str]
    exported: dict[str, str]  # settings, which do not replace what `keel run` has set
    node_gyp: str  # the folder of the command that came with pnpm, if one did
    shell: str
    at_once: int
    has_own_temp: bool  # as pnpm gives each script of root's

    def run(self, runner: "GatedRunner") -> int:
        if self._run_all(runner, self.packages, True, lambda _: None, self._after_package):
            return 1
        self._write(self.built)
        if self._run_all(
            runner, self.projects, False, self.commands.link_again_in, lambda *_: None
        ):
            return 1
        for modules in self.commands.shared if self.projects and self.major < 12 else ():
            self.commands.link_again_in(os.path.dirname(modules) or ".")
        self._write(self.ended)
        return 0

    def _after_package(self, key: str, is_built: bool) -> None:
        if is_built:
            return self.commands.link_again(key)
        if self.major == 10:  # it leaves the package as it is
            return self.commands.link_again(key)
        *links, folder = (f"{self.base}/{it}" for it in self.packages[key].discarded)
        for link in filter(os.path.islink, links):
            os.unlink(link)
        shutil.rmtree(folder, ignore_errors=True)
        return self.commands.link_again(key)

    def _write(self, files: Mapping[str, bytes]) -> None:
        for path, content in files.items():
            os.makedirs(os.path.dirname(whole := f"{self.base}/{path}"), exist_ok=True)
            with open(f"{whole}.keel", "wb") as file:
                file.write(content)
            os.replace(f"{whole}.keel", whole)

    def _run_all(
        self,
        runner: "GatedRunner",
        builds: Mapping[str, Build],
        is_quiet: bool,
        before: Callable[[str], None],
        after: Callable[[str, bool], None],
    ) -> bool:
        """Whether one has failed that is not optional. No other build starts after that."""
        waiting, unfinished, has_failed = dict(builds), set(builds), False
        running: dict[int, tuple[str, _Script, Iterator[tuple[int, _Script]]]] = {}

        def go_on(key: str, scripts: Iterator[tuple[int, _Script]]) -> None:
            if started := next(scripts, None):
                running[started[0]] = key, started[1], scripts
            else:
                after(key, True)
                unfinished.remove(key)

        while True:
            ready = next((k for k, it in waiting.items() if unfinished.isdisjoint(it.after)), None)
            if ready is not None and len(running) < self.at_once and not has_failed:
                before(ready)
                go_on(ready, self._starting(runner, waiting.pop(ready), is_quiet))
                continue
            if not running:
                return has_failed
            number, code, output = runner.wait()
            key, script, scripts = running.pop(number)
            if not code:
                go_on(key, scripts)
                continue
            sys.stderr.buffer.write(output)
            how = f"exited with {code}" if code > 0 else f"was ended by signal {-code}"
            line = f"keel: the {script.event} script of {key} {how}: {script.text!r}"
            if builds[key].discarded:
                print(f"{line}. It is optional, and left out", file=sys.stderr, flush=True)
                after(key, False)
                unfinished.remove(key)
            else:
                print(line, file=sys.stderr, flush=True)
                has_failed = True

    def _starting(
        self, runner: "GatedRunner", build: Build, is_quiet: bool
    ) -> Iterator[tuple[int, _Script]]:
        """Each step starts the next of its scripts."""
        folder = os.path.normpath(f"{self.base}/{build.folder}")
        manifest = settings(Path(folder, "package.json"))
        for event in build.events:
            text = _script_for(event, manifest, folder, self.major)
            if text and text != SKIPPED_SCRIPT:
                env = self._environment(runner.env, build, folder, manifest)
                env |= {"npm_lifecycle_event": event, "npm_lifecycle_script": text}
                number = runner.start([self.shell, "-c", text], folder, env, captures=is_quiet)
                yield number, _Script(event, text)

    def _environment(
        self, given: Mapping[str, str], build: Build, folder: str, manifest: Mapping[str, Any]
    ) -> dict[str, str]:
        env = {name: it for name, it in given.items() if not _WITHHELD.match(name)}
        env |= {name: it for name, it in self.exported.items() if env.get(name, "false") == "false"}
        fields = {it: manifest[it] for it in _EXPORTED if it in manifest}
        env |= _flattened("npm_package_", fields, "null" * (self.major < 12))
        env |= {"npm_package_json": f"{folder}/package.json", "PNPM_SCRIPT_SRC_DIR": folder}
        if self.node_gyp and not env.get("npm_config_node_gyp"):
            own = f"{os.path.dirname(self.node_gyp)}/node_modules/node-gyp/bin/node-gyp.js"
            env |= {"npm_config_node_gyp": own} if os.path.isfile(own) else {}
        if self.has_own_temp:
            env["TMPDIR"] = f"{folder}/node_modules/.tmp"
            os.makedirs(env["TMPDIR"], exist_ok=True)
        outer = [folder[: it.start()] for it in re.finditer("/node_modules/", folder)]
        path = [f"{it}/node_modules/.bin" for it in (folder, *reversed(outer))]
        path += filter(None, (self.node_gyp, *(f"{self.base}/{it}" for it in build.path)))
        path += [it for it in env["PATH"].split(os.pathsep) if it not in path]
        return env | self.variables | {"PATH": os.pathsep.join(path)}


def _script_for(event: str, manifest: Mapping[str, Any], folder: str, major: int) -> str | None:
    stated = scripts if isinstance(scripts := manifest.get("scripts"), dict) else {}
    texts = {name: it for name, it in stated.items() if it and isinstance(it, str)}
    is_implied = event == "install" and texts.keys().isdisjoint(("preinstall", "install"))
    if is_implied and (major == 10 or manifest.get("gypfile") is not False):
        return "node-gyp rebuild" if os.path.exists(f"{folder}/binding.gyp") else None
    return texts.get(event)


def _flattened(prefix: str, fields: Mapping[str, Any] | list[Any], null: str) -> dict[str, str]:
    found: dict[str, str] = {}
    for key, value in enumerate(fields) if isinstance(fields, list) else fields.items():
        name = re.sub(r"\W", "_", f"{prefix}{key}", flags=re.ASCII)
        if str(key).startswith("_"):
            continue
        if isinstance(value, dict | list):
            found |= _flattened(f"{name}_", value, null)
        elif isinstance(value, str) and "\n" not in value:
            found[name] = value
        else:
            found[name] = null if value is None else json.dumps(value, ensure_ascii=False)
    return found

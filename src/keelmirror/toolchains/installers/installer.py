"""What keel knows of an installer: its names, its variables, and hints for fetching ahead.

None of it judges a package: the proxy and the gate do that. It runs in a thread of the agent.
"""

import os
import re
import shlex
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from hashlib import sha256
from itertools import pairwise
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import urlsplit

from keelmirror.disk import replace_file
from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.toolchains.installers.eviction import Eviction

if TYPE_CHECKING:
    from keelmirror.toolchains.installers.agent_services import AgentServices, Fill
    from keelmirror.verify.leaves import Entry

Changes = dict[str, str | None]  # to environment variables; None removes one

LAUNCHER = Path(__file__).parents[2] / "run" / "launcher.py"
KEPT = "_WITHOUT_KEEL"  # ends the name of the variable that keeps the user's own value
_TAKES_NO_VALUE = re.compile(
    r"-[gnqsv]+|--(.*=.*|no-.*|global|json|quiet|silent|verbose|offline|preview|native-tls|dry-run)"
)
_OF_JAVASCRIPT = ("npm_config_", "pnpm_config_", "yarn_")
# For a setting that takes no such value, so that the installer stops and shows it.
NOT_HANDED_OVER = (
    "refused this installer: unsafe (it was started past keel);"
    " next: start it by its name, or put keel run -- in front of it"
)
# Nothing can be made there, and the installer that tries shows the path.
_SEPARATOR = re.compile(r"[:\s]")
_links_in_tmp: dict[str, str] = {}
NOWHERE = "/dev/null/run/caches/start-it-by-its-name-or-with-keel-run"
NO_OPTION = f"-X{os.path.basename(NOWHERE)}"  # Java does not start with it, and shows it
IN_FRONT = "put `keel run --` right in front of it"  # which the gate does itself, where it can
NO_HOST = "keel.invalid"  # for lists of exemptions from the proxy, where an empty one is ignored
GATED = "KEEL_GATED"  # which a launcher sets if its command is below the gate
CLEARED = "KEEL_CLEARED"  # which the gate sets for an installer that had lost keel's variables
EVICTED = "evicted"  # a file in each ecosystem's cache from which something was ever taken out
# bash exports its own options in place of those that it was given, and lets nobody assign them.
# So `env` puts those back, before each program that the script hands over to.
_BASH = """/bin/bash -p
keel_env=()
while IFS= read -rd '' keel_it; do
  case $keel_it in SHELLOPTS=*|BASHOPTS=*)
    keel_env=("${keel_env[@]:-/usr/bin/env}" "$keel_it")
  esac
done </proc/self/environ
"""


class Invocation(NamedTuple):
    """A command that is about to start."""

    name: str  # one of the installer's `commands`
    program: Path  # the real one, not a shim
    arguments: Sequence[str]
    cwd: Path
    env: Mapping[str, str]  # with every installer's baseline applied


class Destination(NamedTuple):
    """A folder of modules, or an environment, which is judged when an install into it ends."""

    folder: Path
    is_whole: bool = True  # or only what arrives counts, since the install may go elsewhere


class AgentAccess(NamedTuple):
    """How installers reach the agent.

    `url` is a registry and also an HTTP proxy, which answers for every source of packages from the
    catalog, under certificates that `ca` signs. Only what comes through the proxy may be cached.
    """

    url: str
    ca: Path
    folder: Path  # private, for files that an installer's module generates


@dataclass
class Plan:
    """How to start an installer, and what it is likely to ask for."""

    env: Changes = field(default_factory=dict)
    arguments: Sequence[str] | None = None  # instead of the call's own
    program: Path | None = None  # which then gets those arguments, instead of the installer
    locked: list[Holding] = field(default_factory=list)  # its lockfiles. They refuse nothing
    prefetch: list[Target] = field(default_factory=list)  # releases or files that it will ask for
    # It will take just the versions of what is `locked`, and compare their hashes itself.
    # So their listings need not be brought up to date.
    settled: bool = False
    lists_to_relock: bool = False  # it asks for a listing only if it gives up what is `locked`
    hashed: Collection[Target] = ()  # files whose hashes it compares itself, though no pin has them
    checksummed: Collection[Target] = ()  # releases of which it checks the contents, as Yarn does
    optional: Sequence[str] = ()  # the indexes that its user has told it to pass over if they fail
    wants: list[tuple[str, str]] = field(default_factory=list)  # names and ranges, unlocked
    # Puts prefetched files into its cache, so that it need not ask for them.
    fill: "Fill | None" = None
    # Likewise for crates: those that the prefetch has brought, and the cache to unpack them in.
    to_unpack: "list[Entry]" = field(default_factory=list)
    unpack_in: Path | None = None
    keeps: bool = False  # it asks for all its files at once, waits long for each, and caches them
    # Changes its cache while nothing is taken out of that, and may change `arguments`. The stack is
    # closed once the command has ended, before anything else can run.
    prepare: Callable[[ExitStack], None] | None = None
    # Called once the installer is about to start another program, which waits meanwhile.
    before_scripts: Callable[[], None] | None = None
    # Awaited with fresh metadata before it starts. It may change `env` and `arguments`.
    follow: "Callable[[AgentServices], Awaitable[object]] | None" = None
    # What a call that does not install gets besides, if it starts without fresh metadata.
    offline: Changes | None = None

    @property
    def fetches_ahead(self) -> bool:
        """Whether `Toolchain.prefetch` has work."""
        return bool(self.prefetch or self.wants)


class Installer:
    ecosystem: str
    commands: tuple[str, ...]  # the names of its programs, each of which gets a shim
    also_named: tuple[str, ...] = ()  # its other files and modules
    suffixes: tuple[str, ...] = ()  # that those files may have, other than a version
    valued: tuple[str, ...] = ()  # options whose value may be any word, such as a folder's name
    # Its verbs. The first argument that is one of these, and no option's value, counts.
    installing: tuple[str, ...] = ()
    running: tuple[str, ...] = ()  # the words after these may be another program's, or names
    managing: tuple[str, ...] = ()
    downloading: tuple[str, ...] = ()  # those that may fetch packages, though they are no install
    # What a `keel setup` shell sets, and `keel run` puts back. With it, a copy that the preloaded
    # library cannot reach, such as a static one, either fails or starts the `stand_in` from PATH.
    in_shell: Mapping[str, str | None] = {}
    stand_in = ""
    is_static = False  # it may load no library
    without_library: Mapping[str, str] = {}  # more that make it fail, where none was built
    starts_by_shell = False  # its own program is a shell script
    takes_any_cache = False  # an empty folder will do, and nothing runs from it after the command
    skips_indexes = False  # it passes over an index that refuses, and takes another's namesake
    also_caches: tuple[str, ...] = ()  # other ecosystems whose packages its caches may have
    cache_keys = ""  # a pattern of the settings in `source_files` that move its caches
    usual_caches: tuple[str, ...] = ()  # from the user's home, besides those in `.cache`
    other_hosts: tuple[str, ...] = ()  # those that it needs for other things than packages
    # Glob patterns of the files that name its sources. Those that start with `~/` are the user's,
    # `$NAME` is a variable's value, and relative ones are in the project.
    source_files: tuple[str, ...] = ()

    def answers_to(self, name: str) -> bool:
        """Whether a program's file name is this installer's."""
        suffix = name.partition(".")[2]
        is_usual = not suffix or suffix[0].isdigit() or suffix in self.suffixes
        return (plain_name(name) if is_usual else name) in (*self.commands, *self.also_named)

    def is_running(self, call: Invocation) -> bool:
        """Whether a process of another name, such as a virtual machine's, is this installer."""
        return False

    def caches(self, cache: Path) -> dict[str, Path]:
        """The variables that put its caches into an ecosystem's private folder."""
        return {}

    def environments(self, env: Mapping[str, str], cwd: Path) -> Iterable[Path]:
        """The folders inside a baseline's user's own caches in which it installs."""
        return ()

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        """What to discard so that it can take none of those files from its caches. It may also
        edit an index there. If this raises, the ecosystem's whole folder starts anew.
        """
        return self.caches(cache).values()

    def lasting(self, cache: Path) -> Iterable[Path]:
        """What lies in an ecosystem's folder and is no cache, so that it is never discarded."""
        return ()

    def furnish(self, cache: Path) -> None:
        """Put what it must find there into an ecosystem's folder, which may have been emptied."""
        return

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        """What every command under `keel run` is given besides the proxy and the caches, for
        copies of this installer that no shim sees. It is quick, and may be applied over itself.
        """
        return {}

    def tidy(self, env: Mapping[str, str]) -> None:
        """Once any command has ended, quickly undo what a copy may have kept of keel's."""
        return

    def verb(self, call: Invocation) -> str:
        verbs = (*self.installing, *self.running, *self.managing)
        found = [(it, is_sure) for it, is_sure in self.plain_words(call) if it in verbs]
        likely = (it for it, is_sure in found if is_sure or it not in self.managing)
        return next(likely, found[0][0] if found else "")

    def plain_words(self, call: Invocation) -> Iterator[tuple[str, bool]]:
        """The arguments that may be verbs. One after an unknown option is not sure to be one."""
        for before, word in pairwise(["", *call.arguments]):
            if not (word.startswith("-") or before in self.valued):
                yield word, not before.startswith("-") or bool(_TAKES_NO_VALUE.fullmatch(before))

    def installs(self, call: Invocation) -> bool:
        """Whether a call is there to bring in packages. It then needs fresh metadata to start, and
        fails if it leaves a stopped package in place.
        """
        return self.verb(call) in self.installing and {"-h", "--help"}.isdisjoint(call.arguments)

    def resolves(self, call: Invocation) -> bool:
        """Whether it fetches without installing, and then ends. It counts as one install for the
        signed time, where a tool that may run for days needs an answer for each request.
        """
        return False

    def manages(self, call: Invocation) -> bool:
        """Whether a call is about accounts, publishing or settings, and neither installs nor runs
        the project's code. It then gets the user's own network and caches.
        """
        return self.verb(call) in self.managing and self.starts_with_verb(call)

    def starts_with_verb(self, call: Invocation) -> bool:
        """Whether its verb is the first argument that cannot be an option's value."""
        sure = (it for it, is_sure in self.plain_words(call) if is_sure and it[:1] != "+")
        return next(sure, None) == self.verb(call)

    def may_download(self, call: Invocation) -> bool:
        """Whether a call may fetch packages, and so needs keel's proxy."""
        return self.installs(call) or self.verb(call) in self.downloading

    def may_run_tool(self, call: Invocation) -> bool:
        """Whether it may start a program from its cache, as `npx` and `npm init` do."""
        return self.verb(call) in (*self.downloading, "init")

    def destinations(self, call: Invocation) -> Iterable[Destination]:
        """Where an install that is about to start will put its packages."""
        return ()

    def check_start(self, call: Invocation) -> None:
        """The gate has paused a copy that is starting, which no shim may have seen. Raises Refused
        if it would do what only a launcher can make safe.
        """
        return

    def needs_launcher(self, call: Invocation) -> bool:
        """Whether a build that no shim has seen would fail without a plan."""
        return False

    def may_start_itself(self, call: Invocation) -> bool:
        """Whether it may run a script in which its own name leads past the shim."""
        return False

    def downloads_only_packages(self, call: Invocation) -> bool:
        """Whether the proxy takes each host that this call names for a source of packages."""
        return self.installs(call)

    def lists(self, call: Invocation) -> Iterable[str]:
        """The addresses at which it is told to read a list of packages, which is no package."""
        return ()

    def sources(self, call: Invocation) -> Iterable[str]:
        """The addresses that a running program's settings name, beyond `source_files`. It is asked
        about any program, and must be quick to pass over those of others.
        """
        return ()

    def asks_for_packages(self, call: Invocation, user_agent: str, host: str) -> bool:
        """Whether a connection to `host:port` is for packages, and is used for no other host."""
        return False

    def may_compare_provenance(self, call: Invocation) -> bool:
        """Whether a listing that lacks upstream's provenance could mislead it."""
        return True

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        """`cache` is this ecosystem's private folder."""
        return Plan()


def plain_name(path: str) -> str:
    """`/bin/pip3.12` and `yarn-4.1.0.cjs` are `pip` and `yarn`."""
    return os.path.basename(path).partition(".")[0].rstrip("0123456789-")


def own_value(env: Mapping[str, str], name: str) -> str | None:
    """What the user had in a variable that the baseline replaces."""
    return env.get(kept_name(name))


def kept_name(name: str) -> str:
    """JavaScript's installers complain of an unknown variable that begins as theirs do."""
    return f"KEEL_{name}{KEPT}" if name.lower().startswith(_OF_JAVASCRIPT) else name + KEPT


def spellings(env: Mapping[str, str], name: str) -> list[str]:
    """The variables that an installer takes for this one. JavaScript's ignore the case."""

    def plain(text: str) -> str:
        return text.lower().replace("-", "_")

    if not plain(name).startswith(_OF_JAVASCRIPT):
        return [name] if name in env else []
    return [it for it in env if len(it) == len(name) and plain(it) == plain(name)]


def spelled_once(env: Mapping[str, str], changes: Changes) -> Changes:
    """The changes, and the removal of other spellings."""
    return dict.fromkeys(it for name in changes for it in spellings(env, name)) | changes


def authority(url: str) -> str:
    """`host:port`, or nothing if it is no address."""
    with suppress(ValueError):
        parts = urlsplit(url)
        port = parts.port or (443 if parts.scheme == "https" else 80)
        return f"{(parts.hostname or '').rstrip('.')}:{port}"
    return ""


def generate(path: Path, text: str) -> Path:
    """See that a file has this content. It can be run, if it starts as a script does."""
    content = os.fsencode(text)  # which may have paths that are no UTF-8
    with suppress(OSError):
        if path.read_bytes() == content:
            return path
    path.parent.mkdir(parents=True, exist_ok=True)
    replace_file(path, content, sync=False, mode=0o700 if text.startswith("#!") else 0o600)
    return path


def script(path: Path, env: Mapping[str, str], body: str) -> Path:
    """A shell script that finds this home's agent even where a tool, such as tox, has dropped
    keel's variables.
    """
    names = [name for name in ("KEEL_HOME", "KEEL_CONFIG", "KEEL_PYTHON") if name in env]
    values = {name: shlex.quote(env[name]) for name in names}
    if "KEEL_CONFIG" in values:  # all commands share the script, so it may be another's
        values["KEEL_CONFIG"] += " KEEL_CONFIG_GUESSED=1"
    lines = (f'[ -n "${name}" ] || export {name}={value}\n' for name, value in values.items())
    # dash drops variables such as npm_config_@scope:registry. With -p, bash reads no BASH_ENV.
    shell = "/bin/sh\n"
    if os.access("/bin/bash", os.X_OK):
        shell, body = _BASH, re.sub(r"\bexec ", 'exec "${keel_env[@]}" ', body)
    return generate(path, f"#!{shell}{''.join(lines)}{body}\n")


def without_spaces(path: str, folder: Path) -> str:
    """A way to one of keel's files that can stand in a list, which is split at spaces or colons.

    Once a cleaner has taken a link out of /tmp, any user could put code there. So it goes where
    only its owner can write, if such a place has no space either. `folder` is the agent's.
    """
    if not _SEPARATOR.search(path):
        return path
    name = Path(sha256(os.fsencode(path)).hexdigest()[:16], os.path.basename(path))
    user = os.geteuid()
    # Root's commands may change their user, who must then be able to read it.
    for place in (folder, Path(f"/run/user/{user}")) if user else (Path("/run"), folder):
        with suppress(OSError):
            if not _SEPARATOR.search(str(place)):
                return _linked(place / "keel-links" / name, path)
    with suppress(KeyError, OSError):
        if os.lstat(_links_in_tmp[path]).st_uid == user:
            return _links_in_tmp[path]
    _links_in_tmp[path] = _linked(Path("/tmp", f"keel-{os.urandom(8).hex()}", name), path)
    return _links_in_tmp[path]


def _linked(link: Path, target: str) -> str:
    for each in (link.parent.parent, link.parent):
        each.mkdir(mode=0o755, exist_ok=True)
        each.chmod(0o755)
    with suppress(FileExistsError):
        link.symlink_to(target)
    return str(link)


def in_front(folder: Path, search_path: str) -> str:
    """A list such as PATH, with this folder first and only there."""
    others = search_path.split(os.pathsep) if search_path else []
    return os.pathsep.join([str(folder), *(each for each in others if each != str(folder))])


def unsafe(what: str, why: str, next_step: str) -> Refused:
    """The refusal of a path that cannot be made safe."""
    return Refused([Refusal(what, Cause.REVOKED, "unsafe", why, next_step)])


def past_its_shim(installer: str, why: str) -> Refused:
    why = f"{why}, and it was started past keel's shim"
    return unsafe(f"this {installer}", why, IN_FRONT)

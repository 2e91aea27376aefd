"""Which folders may hold unpacked packages, by their paths and the names in them alone.

This runs for every new folder that a command reads from, so it opens hardly any file. What it
really holds is read by the agent, with `unpacked_in` of the ecosystem that is named here.
"""

from __future__ import annotations

import os

from keelmirror.roots import real_path

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Collection, Iterator

MODULES = "node_modules"
LOST = "lost+found"  # which only root can enter, where a volume is mounted as node_modules
INSTALLED = ("npm", "pypi")  # the others are built from caches, whose unused packages do no harm
BUILT = ("cargo", "golang", "maven")  # whose installers go on using what they have read
NO_SCRIPTS = ".no-scripts"  # in the cache from which Bun links, until it starts another program
OTHER_MODULES = "modules"  # the kind of a folder of modules whose real name is not node_modules
_NOTES = ".modules.yaml", ".package-lock.json", ".yarn-integrity", ".yarn-state.yml"
_CONDA = "repodata_record.json"
WITH_DAEMON, DAEMON = b"-Dorg.gradle.appname=", b".GradleDaemon\0"  # in their command lines
_STORES = (".pnpm", ".bun", ".store")  # in a node_modules, with the folders that its links lead to
_PLUGINS, _NPM_CACHES = ".pnpm-config", "/run/caches/vetted/npm/"
_PYTHON = (".dist-info", ".egg-info", ".egg", ".keel-old-info", ".keel-new-info")
_DESCRIPTIONS = {"package.json", "go.mod", "PKG-INFO", ".cargo-ok", ".cargo-checksum.json"}
_DESCRIPTIONS |= {".yarn-metadata.json", _CONDA}

# By these the gate's table knows which folders and changes the functions below could take for
# anything. Each fits the end of a path. `*` and `?` fit within a name, `#` a digit, and `%` any
# character but a dot or an at sign. The table knows of bytecode and of links to modules by itself.
_IN_MODULES = (
    *(f"/{parent}/{it}" for parent in (MODULES, _PLUGINS) for it in ("%*", "@*/%*")),
    "/.store/*/package",
)
NAMED = (
    *(*_IN_MODULES, "@@@*", "/.fingerprint/*", "?@v*", "/@v", "/bin", "/v#*"),
    *(".dist-info", ".egg-info", "/EGG-INFO"),
)
HELD = (
    *(*_PYTHON, ".pom", "/PKG-INFO", "/.corepack", "/.cargo-ok", "/.cargo-checksum.json"),
    *("/modules.txt", "/info", *(f"/{it}" for it in _NOTES)),
)
# Beside package.json, the files that tell a folder's release, as in _table.h. Writing over one
# does not change the folder's own date.
TOLD_BY = {
    "pypi": ("PKG-INFO",),
    "cargo": ("Cargo.toml", ".cargo-checksum.json"),
    "golang": ("modules.txt",),
}
# The ends of paths that `unpacked_in` passes over, in a version's folder of each one's cache.
BESIDE_GOS_FILES: tuple[str, ...] = ".lock", ".tmp", ".partial", ".info", "/list"
BESIDE_MAVENS_FILES: tuple[str, ...] = (
    *(".lock", ".tmp", ".part", ".sha1", ".md5", ".sha256", ".sha512", ".lastUpdated"),
    "/_remote.repositories",
)
MADE_AT = *_IN_MODULES, f"/{MODULES}", ".dist-info", "/cache/*-npm-*.zip"


def ecosystems_in(folder: str, names: Collection[str]) -> list[str]:
    parent, _, name = folder.rpartition("/")
    found = []
    if is_in_modules(folder) or ".corepack" in names or ("package.json" in names and "@@@" in name):
        found.append("npm")
    if not (name.endswith(_PYTHON) or name == "EGG-INFO") and (
        "PKG-INFO" in names or any(it.endswith(_PYTHON) and "-" in it[:-9] for it in names)
    ):
        found.append("pypi")
    if ".cargo-ok" in names or ".cargo-checksum.json" in names or parent.endswith("/.fingerprint"):
        found.append("cargo")
    is_downloaded = name == "@v" and "/cache/download/" in folder
    if "@v" in name[1:] or is_downloaded or "modules.txt" in names:
        found.append("golang")
    if any(it.endswith(".pom") for it in names):
        found.append("maven")
    if name != MODULES and any(it in names for it in _NOTES):
        found.append(OTHER_MODULES)
    if "info" in names and os.path.exists(f"{folder}/info/{_CONDA}"):
        found.append("conda")
    return found


def may_lead_to_packages(names: Collection[str]) -> bool:
    """For a folder whose path is not known: whether it or a folder in it may hold any."""
    return bool(ecosystems_in("", names)) or any(
        it in (MODULES, _PLUGINS, ".fingerprint", *_STORES)
        or "@" in it
        or it.endswith(".pyc")
        or (it == "bin" and "lib" in names)
        for it in names
    )


def is_in_modules(folder: str) -> bool:
    """Whether an installer would put a package of npm's there."""
    *above, parent, name = f"///{folder}".rsplit("/", 4)
    if name == "package" and above[-1] == ".store":  # Yarn's
        return True
    if parent.startswith("@"):
        parent = above[-1]
    return (
        parent in (MODULES, _PLUGINS)
        and name not in (MODULES, LOST)
        and not name.startswith((".", "@"))
    )


def tree_of(path: str) -> str:
    """The outermost node_modules above it, if any."""
    project, found, _ = path.partition(f"/{MODULES}/")
    return f"{project}/{MODULES}" if found else ""


def cache_of(folder: str) -> str:
    """Keel's cache for Bun or for Yarn 1, if that is a package directly in it."""
    home, found, below = folder.partition(_NPM_CACHES)
    if below.startswith("bun/") and "@@@" in below.rpartition("/")[2] and MODULES not in below:
        return f"{home}{found}bun"
    if below.startswith("yarn-cache/") and below.count(f"/{MODULES}/") == is_in_modules(below) == 1:
        return home + found + "/".join(below.split("/")[:2])
    return ""


def is_unpacked_in_cache(folder: str) -> bool:
    """Whether Bun, uv or Yarn would put a package there, in one of keel's caches."""
    above, _, name = folder.rpartition("/")
    is_placed = (
        "@@@" in name or name.endswith(".zip") or above.rpartition("/")[2].startswith("archive-v")
    )
    return is_placed and "/run/caches/vetted/" in folder


def is_in_store(folder: str) -> bool:
    """There, a package that nothing links to any more is kept for a while."""
    return any(f"/{MODULES}/{it}/" in folder for it in _STORES)


def is_in_foreign_store(folder: str) -> bool:
    """Whether it is part of a store of pnpm's, such as `store/v10/files/3f`, that is not keel's."""
    above, _, rest = folder.rpartition("/v")
    number = rest.partition("/")[0]
    return (
        number.isdecimal()
        and "/run/caches/" not in above
        and os.path.isdir(f"{above}/v{number}/files")
    )


def is_description(path: str) -> bool:
    """Whether it is what an installer must read of a package in order to replace or remove it."""
    folder, _, name = path.rpartition("/")
    if name == "Cargo.toml":  # in its cache, Cargo reads it only to build
        return os.path.exists(f"{folder}/.cargo-checksum.json")
    if name in _DESCRIPTIONS or name.endswith(".egg-info"):
        return True
    return is_in_metadata(folder)


def precedes_uvs_links(path: str) -> bool:
    """uv reads this before it links a wheel's files from a cache of the user's, and opens none."""
    return path.endswith(".dist-info/WHEEL") and "/archive-v" in path and "/run/caches/" not in path


def is_in_metadata(folder: str) -> bool:
    return any(it in f"{folder}/" for it in (".dist-info/", ".egg-info/", ".egg/EGG-INFO/"))


def holder_of(made: str) -> str | None:
    """The folder to judge if an installer has made that one, or moved it there."""
    if made.endswith(".dist-info"):
        return made.rpartition("/")[0]
    return made if is_in_modules(made) else None


def scopes_in(modules: str) -> list[str]:
    return [f"{modules}/{it}" for it in _names(modules, "@")]


def releases_in(site: str) -> list[str]:
    return [f"{site}/{it}" for it in _names(site) if it.endswith(_PYTHON)]


def sites_beside(folder: str) -> list[str]:
    """Python's packages also put programs into the `bin` of their environment."""
    prefix, _, name = folder.rpartition("/")
    if name != "bin":
        return []
    libraries = (it for it in (f"{prefix}/lib", f"{prefix}/lib64") if not os.path.islink(it))
    pythons = [f"{each}/{it}" for each in libraries for it in _names(each, "py")]
    sites = (f"{each}/{it}-packages" for each in pythons for it in ("site", "dist"))
    return [it for it in sites if os.path.isdir(it) and not _is_debians_without_programs(it)]


def _is_debians_without_programs(site: str) -> bool:
    """Or nearly every command would wait for verdicts on it, for the sake of /usr/bin."""
    if not site.endswith("/lib/python3/dist-packages"):
        return False
    for info in releases_in(site):
        try:
            with open(f"{info}/RECORD", "rb") as record:
                if b"bin/" in record.read():
                    return False
        except OSError:
            continue
    return True


def neighbours(ecosystem: str, folder: str) -> Iterator[str]:
    """The folders that a command which reads this one is likely to read too."""
    if ecosystem == "npm" and f"/{MODULES}/" in folder:
        yield from installed(f"{folder.partition(f'/{MODULES}/')[0]}/{MODULES}")
    elif ecosystem == "maven":  # its group's other artifacts, in the same version
        group, _, version = f"/{folder}".rsplit("/", 2)
        yield from (f"{group[1:]}/{it}/{version}" for it in _names(group))
    elif ecosystem == "cargo" and "/.fingerprint/" not in folder:  # most of those are outdated
        parent = folder.rpartition("/")[0]
        yield from (f"{parent}/{it}" for it in _names(parent))


def installed(modules: str) -> Iterator[str]:
    """The folders of all packages in a node_modules."""
    for entry in _entries(modules):
        if entry.name in _STORES:
            for slot in _names(entry.path):
                yield from installed(f"{entry.path}/{slot}/{MODULES}")
        elif entry.name.startswith("@") and entry.is_dir(follow_symlinks=False):
            yield from installed(entry.path)
        elif not entry.name.startswith(".") and entry.is_dir(follow_symlinks=False):
            yield entry.path
            yield from installed(f"{entry.path}/{MODULES}")


def reachable(modules: str, seen: set[str]) -> Iterator[str]:
    """The packages that Node can load from a node_modules."""
    if modules in seen:
        return
    seen.add(modules)
    project = modules.partition(f"/{MODULES}")[0]
    for member in pnpm_members(modules):
        yield from reachable(os.path.normpath(f"{project}/{member}/{MODULES}"), seen)
    for entry in _entries(modules):
        real = real_path(entry.path) if entry.is_symlink() else entry.path
        if entry.name.startswith("@"):
            yield from reachable(real, seen)
        elif not entry.name.startswith(".") and is_in_modules(real) and real not in seen:
            seen.add(real)
            yield real
            yield from reachable(f"{real}/{MODULES}", seen)
            if real != entry.path:  # its dependencies are links beside it
                yield from reachable(f"{real.rpartition(f'/{MODULES}/')[0]}/{MODULES}", seen)
        elif real.startswith(f"{project}/") and MODULES not in real:  # a workspace's member
            yield from reachable(f"{real}/{MODULES}", seen)


def pnpm_members(modules: str) -> Iterator[str]:
    """Nothing need link to them. They are the keys below `importers:` in pnpm's notes."""
    try:
        with open(f"{modules}/.pnpm/lock.yaml", errors="surrogateescape") as notes:
            section = ""
            for line in map(str.rstrip, notes):
                section = line if line[:1].strip() else section
                if section == "importers:" and line[2:3].strip() and line != section:
                    yield line.rpartition(":")[0].strip(" '\"")
    except OSError:
        return


def by_products(place: str, files: Collection[str]) -> Iterator[str]:
    """What else came with a package: its installer's notes, its bytecode, and then its folders."""
    if is_in_modules(place):
        modules = f"{place.partition(f'/{MODULES}/')[0]}/{MODULES}"
        yield from (f"{modules}/{it}" for it in _names(modules, ".") if it not in _STORES)
        yield f"{modules}/.pnpm/lock.yaml"
    site, folders = place.rpartition("/")[0], set[str]()
    for folder, _, name in (it.rpartition("/") for it in files):
        if name.endswith(".py"):
            folders.add(compiled := f"{folder}/__pycache__")
            yield from (f"{compiled}/{it}" for it in _names(compiled, name[:-2]))
        while folder.startswith(f"{site}/"):
            folders.add(folder)
            folder = folder.rpartition("/")[0]
    yield from sorted(folders, reverse=True)


def _entries(folder: str) -> list[os.DirEntry[str]]:
    try:
        return list(os.scandir(folder))
    except OSError:
        return []


def _names(folder: str, start: str = "") -> list[str]:
    return [it.name for it in _entries(folder) if it.name.startswith(start)]

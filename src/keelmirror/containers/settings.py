"""The files that send the runtimes' pulls to the agent alone, and call the hook."""

import json
import os
import re
import shlex
import shutil
import sys
from collections.abc import Iterable
from contextlib import suppress
from itertools import count, product
from pathlib import Path

import keelmirror
from keelmirror.containers import drop_ins
from keelmirror.containers.image import COMMANDS, SHIM
from keelmirror.disk import replace_file
from keelmirror.errors import KeelError

HOOK, RUNC = "keel-hook", "keel-runc"
PROGRAMS = (
    "/usr/local/sbin"  # where links to `bin` go: it is first on the PATH of services and root
)
_MARK = "Written by `keel setup --containers`"
_USUAL = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
_WRAPPER = """case " $* " in {}) {};; esac
exec "$real" "$@"
"""
# The calls of each that the hook judges.
_RUNTIME, _SHIM = '*" --bundle "*', '*" start "'
_COMMAND = "|".join(f'*" {it} "*' for it in ("build", "b", "export", "cp", "commit"))
_SHIMS = f"{SHIM}runsc-*", f"{SHIM}kata-*"  # gVisor's and Kata's, which do not call runc
# ctr has no setting for this. The option goes after the first verb that downloads.
_CTR = """before= given=
for word; do
    shift
    set -- "$@" "$word"
    case "$given$before $word" in "images pull"|"image pull"|"i pull"|"content fetch"*)
        set -- "$@" --hosts-dir {}; given=yes;;
    esac
    before=$word
done
exec "$real" "$@"
"""
HUB = "docker.io"
# Docker trusts a CA of ours for a mirror, and not for Docker Hub. Only the agent knows this name.
HUB_MIRROR = "docker.io.keel.invalid"
DOCKER_LOGIN = "keel-docker:"  # in the proxy's URL, by which the agent knows the daemon
DOCKER_CERTS, DOCKER_SERVICE = "docker/certs.d", "/etc/systemd/system/docker.service.d"


def files_for(
    folder: Path,
    agent: str,
    registries: Iterable[str],
    home: Path,
    *,
    strict: bool,
    allow_unknown: bool = False,
) -> dict[str, str]:
    """`agent` is HOST:PORT. It stands as each registry itself, and never as a mirror: when a
    mirror refuses, both runtimes go on to the registry.
    """
    hosts = f'# {_MARK}\nserver = "http://{agent}"\n'
    # Without this table, containerd before 1.7 passes over the whole file.
    hosts += "\n[host]\n"
    files = {f"certs.d/{it}/hosts.toml": hosts for it in ("_default", agent, *registries)}
    places = {agent: agent} | {it: f"{agent}/{it.replace(':', '_')}" for it in registries}
    files["registries.conf"] = f"# {_MARK}\n"
    for prefix, location in places.items():
        table = f'[[registry]]\nprefix = "{prefix}"\nlocation = "{location}"\ninsecure = true\n'
        files["registries.conf"] += f"\n{table}"
    code = (
        f"import sys; sys.path.append({str(Path(keelmirror.__file__).parent.parent)!a}); "
        "from keelmirror.containers.hook import main; "
        f"main({str(home)!a}, {strict}, sys.argv[1:], {allow_unknown})"
    )
    start = f"#!/bin/sh\n# {_MARK}\n"
    files[HOOK] = f'{start}exec {shlex.join([sys.executable, "-ISc", code])} "$@"\n'
    run_hook = f'exec {shlex.quote(str(folder / HOOK))} "$real" "$@"'
    # Podman prefers crun, and would take a wrapper of it for the program.
    runtimes = {f"bin/{it}": it for it in ("runc", *_installed(folder, "crun", "runsc"))}
    wrappers = {name: (it, _RUNTIME) for name, it in (runtimes | {RUNC: "runc"}).items()}
    wrappers |= {f"bin/{it}": (it, _SHIM) for it in _installed(folder, *_SHIMS)}
    wrappers |= {f"bin/{it}": (it, _COMMAND) for it in _installed(folder, *COMMANDS)}
    for name, (program, calls) in wrappers.items():
        files[name] = start + _finding(program, f"{folder}/bin") + _WRAPPER.format(calls, run_hook)
    files["bin/ctr"] = (
        start + _finding("ctr", f"{folder}/bin") + _CTR.format(shlex.quote(str(folder / "certs.d")))
    )
    files["containers.conf"] = f"# {_MARK}\n[engine.runtimes]\n"
    for name, runtime in runtimes.items():
        paths = json.dumps([str(folder / name)], ensure_ascii=False)
        files["containers.conf"] += f"{runtime} = {paths}\n"
    files["profile.sh"] = f"# {_MARK}\n" + drop_ins.profile(folder)
    proxy = f"http://{DOCKER_LOGIN}@{agent}"
    files["docker/service.conf"] = f"# {_MARK}\n[Service]\n"
    files["docker/service.conf"] += f"Environment=HTTP_PROXY={proxy} HTTPS_PROXY={proxy}\n"
    files["docker/daemon.json"] = json.dumps({"registry-mirrors": [f"https://{HUB_MIRROR}"]}) + "\n"
    hook = {"version": "1.0.0", "hook": {"path": str(folder / HOOK)}, "when": {"always": True}}
    files["hooks.d/keel.json"] = json.dumps(hook | {"stages": ["createRuntime"]}, indent=2) + "\n"
    return files


def _installed(folder: Path, *patterns: str) -> list[str]:
    """The names of such programs, where a wrapper in `folder` would find them."""
    places = [Path(it) for it in (*os.get_exec_path(), *_USUAL.split(":")) if os.path.isabs(it)]
    found = set[str]()
    for place, pattern in product(places, patterns):
        with suppress(OSError):
            programs = (it for it in place.glob(pattern) if os.access(it, os.X_OK))
            found.update(it.name for it in programs if it.resolve().parent != folder / "bin")
    return sorted(it for it in found if re.fullmatch(r"[\w.-]+", it))


def _finding(program: str, own: str) -> str:
    """Shell that sets `real` to the program on PATH that is no wrapper of it, as this one is.

    Where it is now comes first, since Podman passes a PATH for only some of its calls.
    """
    folders = (it for it in os.get_exec_path() if os.path.isabs(it))
    found = "".join(f"{it}:" for it in folders if shutil.which(program, path=it) and it != own)
    return f"""real= rest={shlex.quote(found)}$PATH:{_USUAL}:
while [ -z "$real" ] && [ -n "$rest" ]; do
    real=${{rest%%:*}}/{program} rest=${{rest#*:}} mark=
    [ -f "$real" ] && [ -x "$real" ] || real=
    [ -r "$real" ] && {{ read -r mark; read -r mark; }} <"$real"
    [ "$mark" != '# {_MARK}' ] || real=
done
[ -n "$real" ] || {{ echo "keel: no {program} was on the PATH of keel setup" >&2; exit 127; }}
"""


def link_certificates(folder: Path, registries: Iterable[str], certificate: Path) -> None:
    """Docker reads them at each pull, and so follows an agent that has a new CA."""
    try:
        for host in (HUB_MIRROR if it == HUB else it for it in registries):
            (link := folder / DOCKER_CERTS / host / "keel.crt").parent.mkdir(
                parents=True, exist_ok=True
            )
            link.unlink(missing_ok=True)
            link.symlink_to(certificate)
    except OSError as error:
        raise KeelError(f"cannot write {error.filename}: {error.strerror}") from None


def write(folder: Path, files: dict[str, str]) -> list[Path]:
    """Gives the copies that it has kept of the files that it changed."""
    kept = []
    try:
        for name, text in files.items():
            (path := folder / name).parent.mkdir(parents=True, exist_ok=True)
            if (old := path.read_bytes() if path.exists() else b"") not in (b"", text.encode()):
                copies = (Path(f"{path}.before-keel.{it}") for it in count(1))
                kept.append(next(it for it in copies if not it.exists()))
                replace_file(kept[-1], old)
            replace_file(path, text.encode(), mode=0o755 if text.startswith("#!") else 0o644)
    except OSError as error:
        raise KeelError(f"cannot write {error.filename}: {error.strerror}") from None
    return kept

"""The keel command: finds a subcommand, and imports nothing but that one."""

import atexit
import gc
import os
import sys

from keelmirror import __version__

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

# Each name maps to `module:attribute` in this package, and to its line in the help. The attribute
# is a click command. Where even importing click takes too long, it can be a plain function from
# the arguments to the exit code.
COMMANDS = {
    "Installing": {
        "install": ("install:install", "Install a project's lockfile, verified"),
        "run": ("run:run", "Run an installer so that revoked files cannot get in"),
        "setup": ("setup:setup", "Protect your shells' installers without `keel run`"),
        "check": ("check:check", "Find revoked files in lockfiles and environments"),
        "agent": ("agent:agent", "Serve verified packages to installers on this machine"),
        "gateway": ("gateway:gateway", "Serve verified packages to tools on other machines"),
        "fetch": ("fetch:fetch", "Download verified files into a folder"),
        "cache": ("cache:cache", "Show or prune this machine's caches"),
    },
    "Publishing and revoking": {
        "publish": ("publish:publish", "Publish packages"),
        "revoke": ("stop:revoke", "Revoke files for good"),
        "hold": ("stop:hold", "Stop installs until `keel release`"),
        "release": ("stop:release", "End a hold"),
        "list": ("listing:list_projects", "Show the projects, and the space that they take"),
        "delete": ("deleting:delete", "Take versions out and free their space, with no stop"),
        "prune": ("deleting:prune", "Delete old versions, by count and age"),
        "login": ("login:login", "Get a short-lived token from your company's provider"),
        "logout": ("login:logout", "End it"),
        "who": ("who:who", "List the machines that fetched a file"),
        "log": ("log:log", "Show who changed what, when and why"),
        "review": ("review:review", "Show why things are stopped, and decide on intake's holds"),
        "give-back": ("publish:give_back", "Let upstream supply a name that was published here"),
        "policy": ("policy:policy", "Refuse packages by their age, severity or licence"),
        "waive": ("policy:waive", "Exempt a package from the policy for a while"),
        "import": ("importing:import_", "Move another registry, or a folder, in"),
    },
    "Running a cluster": {
        "up": ("local:up", "Start a cluster on this machine"),
        "down": ("local:down", "Stop it"),
        "status": ("status:status", "Show the nodes, their lag and their warnings"),
        "deploy": ("deploy:deploy", "Write each machine's files from a topology"),
        "admin": ("admin:admin", "Rotate keys, and add, remove or replace nodes"),
        "token": ("token:token", "Issue, list and withdraw tokens"),
        "restrict": ("restrict:restrict", "Let only chosen tokens read some names"),
        "webhook": ("webhook:webhook", "Have revocations, holds and alarms posted to a URL"),
        "authority": ("node:authority", "Run one replica in the foreground"),
        "mirror": ("node:mirror", "Run one mirror in the foreground"),
        "signer": ("node:signer", "Run one time signer in the foreground"),
        "intake": ("node:intake", "Run one intake node in the foreground"),
    },
    "Recovering the authority": {
        "backup": ("recover:backup", "Copy the catalog and the files into a folder"),
        "restore": ("recover:restore", "Fill an empty replica from a backup"),
        "vouch": ("recover:vouch", "Go on with the survivors of a majority outage"),
        "repair": ("recover:repair", "Merge what the nodes know, after history was lost"),
    },
}
_MANY = 9  # connections: one for the time, and the others for files


def main() -> None:
    _open_closed_streams()
    name, arguments = sys.argv[1:2], sys.argv[2:]
    if name == ["run"] and arguments[:1] == ["--"] and arguments[1:] and arguments[1][:1] != "-":
        _quickly(lambda: _end(_run(arguments[1:])))
    from keelmirror.gate.below import stand_aside

    stand_aside()
    if name == ["install"]:
        from keelmirror.cli.installing import install, usual_options
        from keelmirror.run.launcher import restore_own_proxy

        if options := usual_options(arguments):
            restore_own_proxy()
            _quickly(lambda: _end(install(options)))
    from keelmirror.cli.report import run_reporting

    sys.exit(run_reporting(_dispatch, sys.argv[1:]))


def _open_closed_streams() -> None:
    """Or the next file or event loop that is opened would take their descriptors."""
    for fd, name in enumerate(("stdin", "stdout", "stderr")):
        if getattr(sys, name) is None:
            os.dup2(os.open(os.devnull, os.O_RDWR), fd)
            os.set_inheritable(fd, True)
            mode = "w" if fd else "r"
            setattr(sys, name, os.fdopen(fd, mode, errors="backslashreplace", closefd=False))


def _run(command: list[str]) -> int:
    from keelmirror.cli import laying_first
    from keelmirror.run import launcher

    if laying := laying_first.start(command):
        try:
            if not os.path.exists(launcher.home_of(dict(os.environ)) + "/agent"):
                _start_agent()  # so that it loads meanwhile
        finally:
            try:  # noqa: SIM105 (contextlib is slow to import)
                os.waitpid(laying, 0)
            except ChildProcessError:  # it has ended, and SIGCHLD is ignored
                pass
    return launcher.run(command, "run", _start_agent)


def _start_agent() -> None:
    _dispatch(["run", "--start"])


def _end(code: int) -> int:
    """At once, where Python would first free its objects one by one."""
    atexit._run_exitfuncs()
    sys.stdout.flush()
    sys.stderr.flush()
    os._exit(code)


def _quickly(command: "Callable[[], int]") -> None:
    """The usual `keel run` and `keel install` load the code for errors only once they have one."""
    try:
        print(end="", flush=True)  # what a sitecustomize wrote comes before the command's output
        code = command()
        gc.freeze()  # or Python would search it all for garbage as it ends
        sys.exit(code)
    except (Exception, KeyboardInterrupt) as error:
        from keelmirror.cli.report import run_reporting

        def fail(_: list[str], error: BaseException = error) -> int:
            raise error

        sys.exit(run_reporting(fail, sys.argv[1:]))


def _dispatch(arguments: list[str]) -> int:
    from importlib import import_module
    from types import FunctionType

    from keelmirror.errors import UsageError

    if arguments[:1] != ["setup"]:
        from keelmirror.run.launcher import restore_own_proxy

        restore_own_proxy()
    places = {name: place for group in COMMANDS.values() for name, (place, _) in group.items()}
    name, *rest = arguments or [""]
    if name == "help" and rest:
        name, rest = rest[0], [*rest[1:], "--help"]
    if name in ("", "-h", "--help", "help"):
        print(_help(), file=sys.stdout if name else sys.stderr)
        return 0 if name else UsageError.exit_code
    if name == "--version":
        print("keel", __version__)
        return 0
    if name not in places:
        from difflib import get_close_matches

        close = get_close_matches(name, places, 1)
        hint = f"did you mean `keel {close[0]}`?" if close else "see `keel --help`"
        raise UsageError(f"there is no command {name!r}: {hint}")

    if not _is_here(places[name]):
        raise UsageError(
            f"the self-contained client has no `keel {name}`: install the full package"
        )
    module, attribute = places[name].split(":")
    gc.disable()  # imports make no garbage, and what they make need never be searched for any
    if name == "fetch" and not {"-h", "--help"} & {*rest}:
        from keelmirror.client.selection.early import connect_early

        named = sum(word.startswith("pkg:") for word in rest)  # or else they are in a file
        connect_early(min(named // 2 + 2, _MANY) if named else _MANY)
    command = getattr(import_module(f"{__name__}.{module}"), attribute)
    gc.freeze()
    gc.enable()
    if isinstance(command, FunctionType):
        return int(command(rest))
    from keelmirror.cli.options import invoke

    return invoke(command, name, rest)


def _is_here(place: str) -> bool:
    return os.path.exists(f"{__path__[0]}/{place.partition(':')[0]}.py")


def _help() -> str:
    lines = ["Usage: keel COMMAND [OPTIONS]", "", "Verified installs that obey revocations."]
    for title, group in COMMANDS.items():
        here = [f"  {name:<11}{text}" for name, (place, text) in group.items() if _is_here(place)]
        lines += ["", f"{title}:", *here] if here else []
    return "\n".join([*lines, "", "`keel COMMAND --help` says more."])

"""Running `keel install`: in the agent if there is one, and otherwise here.

With an agent, this file and Python's start are all that an install waits for, so it imports little.
"""

from __future__ import annotations

import os
import stat
import sys
import time

from keelmirror.install.ancestors import held_by_ancestors
from keelmirror.run import launcher

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from keelmirror.cli.install_builds import Builds
    from keelmirror.install.locks import TreeLocks
    from keelmirror.install.relay import Answer, Order

    Options = dict[str, Any]
    Report = dict[str, Any]
    ShowProgress = Callable[[int, int, int], None]

_SILENCE_SECONDS = 10
_JS_LOCKS = "package-lock.json", "pnpm-lock.yaml"
_SIGNS_OF_SCRIPTS = b"allowScripts", b"allowBuilds", b"onlyBuilt", b'"prepare"', b'"postinstall"'
_FLAGS = {"--ignore-scripts": "ignore_scripts", "--json": "as_json", "--no-dev": "no_dev"}
_FLAGS |= dict.fromkeys(("--compile", "--compile-bytecode"), "bytecode")


def usual_options(arguments: list[str]) -> Options | None:
    """Those that need no click, which takes as long to import as a warm install does."""
    options: Options = {"requirements": []}
    words = iter(arguments)
    for word in words:
        if word in _FLAGS:
            options[_FLAGS[word]] = True
        elif word == "-r" and (path := next(words, "")):
            options["requirements"].append(path)
        elif word.startswith("-") or options.setdefault("folder", word) is not word:
            return None
    return options


def install(options: Options) -> int:
    paths = [*options.get("requirements", ())]
    if not any(map(_is_stream, paths)):
        return _install(options)
    import shutil
    import tempfile

    with tempfile.TemporaryDirectory(prefix="keel-") as scratch:
        for at, path in enumerate(paths):
            if _is_stream(path):
                os.mkdir(folder := f"{scratch}/{at}")
                paths[at] = f"{folder}/{os.path.basename(path)}"
                with open(path, "rb") as stream, open(paths[at], "wb") as copy:
                    shutil.copyfileobj(stream, copy)
        return _install(options | {"requirements": paths})


def _is_stream(path: str) -> bool:
    """Whether only this process can open it. A named pipe stays, since includes start there."""
    try:
        mode = os.stat(path).st_mode
    except OSError:
        return False
    is_own = os.path.abspath(path).startswith(("/dev/stdin", "/dev/fd/", "/proc/self/fd/"))
    return is_own and (stat.S_ISFIFO(mode) or stat.S_ISREG(mode))


def _install(options: Options) -> int:
    began, env, held = time.monotonic(), dict(os.environ), list["TreeLocks"]()
    leaves_agent = not options.get("no_agent")
    env |= held_by_ancestors(env)
    likely, reports = _likely_to_run_in(options, env), []
    options = options | {"takes_leftovers": True, "runs_commands": True, "runs_builds": True}
    options["undoes"] = True
    try:
        if likely:
            _Gated(options, env).expect(os.getcwd(), [f"{os.getcwd()}/{likely}"])
        elif leaves_agent and _goes_to_installer(options, env):
            leave_agent()  # which that needs, and which starts meanwhile
        while True:
            options = options | {"began": time.time_ns()}
            report = _lay_and_complete(options, env, held)
            reports.append(report)
            leaves_agent &= not (report["commands"] or "locks" in report)
            if not report["postponed"]:
                break
            options = options | {"only": report["postponed"], "earlier": report}
        if options.get("sbom"):
            from keelmirror.cli.sbom import write_sbom

            write_sbom(options, reports)
    finally:
        if commands := sys.modules.get("keelmirror.cli.install_commands"):
            commands.close_unused()
        for locks in held:
            locks.release()
    lines = report["summary"]
    if lines and not options.get("as_json"):
        lines[-1] += f", in {time.monotonic() - began:.2f} s"
    print(*lines, sep="\n", end="\n" * bool(lines), flush=True)
    if leaves_agent:
        leave_agent()
    return 0


def _likely_to_run_in(options: Options, env: dict[str, str]) -> str:
    """A guess at a tree with builds or scripts, since those wait longest for the gate.

    It is of the commonest cases alone.
    """
    is_usual = options.get("folder", ".") == "." and "UV_PROJECT_ENVIRONMENT" not in env
    if not is_usual or any(map(options.get, ("requirements", "only", "ignore_scripts"))):
        return ""

    def text(name: str) -> bytes:
        with open(name, "rb") as file:
            return file.read()

    try:
        names = set(os.listdir())
        if "uv.lock" in names and names.isdisjoint((".venv", "package.json")):
            is_package = b'\nsource = { editable = "." }' in text("uv.lock")
            return ".venv" if is_package and b'"uv_build"' not in text("pyproject.toml") else ""
        if names.isdisjoint(_JS_LOCKS) or "uv.lock" in names:
            return ""
        if "node_modules" in names:
            if options.get("no_agent"):  # which a wrong guess would start
                return ""
        elif os.path.exists(f"{launcher.home_of(env)}/agent"):
            return ""  # the gate is up before the tree is laid
        stated = b"".join(map(text, names & {"package.json", "pnpm-workspace.yaml"}))
    except OSError:
        return ""
    return "node_modules" if any(it in stated for it in _SIGNS_OF_SCRIPTS) else ""


def _goes_to_installer(options: Options, env: dict[str, str]) -> bool:
    """A guess, on a machine that has had no agent."""
    if options.get("requirements") or os.path.exists(f"{launcher.home_of(env)}/agent"):
        return False
    return any(
        os.path.exists(f"{options.get('folder', '.')}/{it}") for it in ("yarn.lock", "bun.lock")
    )


def _lay_and_complete(options: Options, env: dict[str, str], held: list[TreeLocks]) -> Report:
    report = _lay_trees(options, env, held)
    if report.get("leftovers"):
        env |= held[-1].variables()
        return _repeat_without(report["leftovers"], options, env, held)
    for line in report["notes"]:
        print(line, file=sys.stderr)
    if not report["commands"]:
        if options.get("earlier"):  # whose trees have waited for this one
            _lay_trees(_at_the_end(report, options) | {"takes_leftovers": False}, env, held)
        return report
    import pickle

    from keelmirror.errors import KeelError

    env |= held[-1].variables()
    undoing = [pickle.loads(it) for it in report.get("undoing", ())]
    try:
        return _complete(report, options, env, held)
    except KeelError as error:
        from keelmirror.cli.report import ScriptFailure

        for undo in undoing:
            try:
                undo.run(has_script_failed=isinstance(error, ScriptFailure))
            except (OSError, KeelError) as fault:
                print(f"keel: cannot put {undo.base} back as it was: {fault}", file=sys.stderr)
        raise
    finally:
        for undo in undoing:
            undo.forget()


def _at_the_end(report: Report, options: Options) -> Options:
    """To judge every tree of the command once more."""
    reports = [report, *filter(None, [options.get("earlier")])]
    environments = {root: names for it in reports for root, names in it["environments"].items()}
    only = [name for it in reports for name in it["handed_over"]] + ["pypi"] * bool(environments)
    laid = [it["laid"] for it in reports if "laid" in it]  # an older agent does not say
    return options | {"only": only, "environments": environments, "laid": laid, "has_ended": True}


def _complete(
    report: Report, options: Options, env: dict[str, str], held: list[TreeLocks]
) -> Report:
    locks, ended = [fd for it in held for fd in it.descriptors], _at_the_end(report, options)
    from keelmirror.cli.install_commands import run_commands
    from keelmirror.errors import Cause, KeelError

    try:
        paths = run_commands(report, env, locks, not options.get("is_repeated"))
    except KeelError as error:
        if error.exit_code != Cause.REVOKED or not (found := _leftovers_behind(ended, env, held)):
            raise
        print(f"keel: {found[0][0]} may be a leftover, so trying again without it", file=sys.stderr)
        return _run_again_without(found, options, ended, env, held)
    if not paths:
        last = _lay_trees(ended, env, held)
        if last.get("leftovers"):
            return _run_again_without(last["leftovers"], options, ended, env, held)
        for line in last["warnings"]:
            print(line, file=sys.stderr)
        return report
    from keelmirror.install.trees.npm.generated import set_aside

    print(
        f"keel: a script may have failed since {paths[0]} exists, so trying again", file=sys.stderr
    )
    with set_aside(paths):
        return _lay_and_complete(options | {"is_repeated": True}, env, held)


def _leftovers_behind(ended: Options, env: dict[str, str], held: list[TreeLocks]) -> list[Any]:
    """Those for which an installer may have been refused."""
    from keelmirror.errors import KeelError

    try:
        return [*_lay_trees(ended | {"was_refused": True}, env, held).get("leftovers", ())]
    except KeelError:  # the installer's refusal stands
        return []


def _run_again_without(
    found: list[Any], options: Options, ended: Options, env: dict[str, str], held: list[TreeLocks]
) -> Report:
    """An installer that needs one of them fails in its own way. Then they are back, and refused."""
    from keelmirror.errors import Cause, KeelError

    try:
        return _repeat_without(found, options, env, held)
    except KeelError as error:
        if error.exit_code != Cause.REVOKED:
            _lay_trees(ended | {"takes_leftovers": False}, env, held)
        raise


def _repeat_without(
    found: list[Any], options: Options, env: dict[str, str], held: list[TreeLocks]
) -> Report:
    from keelmirror.cli.leftovers import NotTakenOut, taken_out
    from keelmirror.install.trees.layout import Leftover

    leftovers = [Leftover(*it) for it in found]
    gone = [*options.get("taken_out", ()), *(it.package for it in leftovers)]
    try:
        with taken_out(leftovers):
            return _lay_and_complete(options | {"taken_out": gone}, env, held)
    except NotTakenOut as error:
        print(f"keel: {error}", file=sys.stderr)
    return _lay_and_complete(options | {"takes_leftovers": False}, env, held)


def lay_only(options: Options) -> None:
    """It runs no installer. A tree that needs one stays without the mark of being up to date."""
    env, held = dict(os.environ), list["TreeLocks"]()
    try:
        report = _lay_trees(options, env | held_by_ancestors(env), held)
    finally:
        for locks in held:
            locks.release()
    for line in report["summary"][:-1]:
        print(f"keel: {line}", file=sys.stderr, flush=True)


def _lay_trees(options: Options, env: dict[str, str], held: list[TreeLocks]) -> Report:
    """If there are commands to run, it adds the locks to `held`."""
    bar = _ProgressLine() if sys.stderr.isatty() else None
    gated = _Gated(options, env)
    try:
        report = None if options.get("timeout") else _in_agent(options, env, held, bar, gated)
        if not report:
            gated.close()
            report = _here(options, env, held, bar, gated)
    finally:
        code = gated.close()
        if bar:
            bar.clear()
    if report.get("still_needed"):
        from keelmirror.cli.leftovers import NotTakenOut

        raise NotTakenOut(report["still_needed"])
    if code and not (report["commands"] or report.get("leftovers")):
        from keelmirror.cli.report import Failure

        raise Failure("a build was refused", code if code > 0 else 128 - code)
    return report


def _in_agent(
    options: Options,
    env: dict[str, str],
    held: list[TreeLocks],
    show: ShowProgress | None,
    gated: _Gated,
) -> Report | None:
    """None if there is no agent that would write the same files as this process.

    Likewise if it falls silent. Should it wake, it has the trees' locks, or changes nothing.
    """
    request = {"how": "install", "options": options, "shows_progress": bool(show)}
    request |= {"format": launcher.FORMAT, "cwd": os.getcwd(), "env": env}
    request |= {"place": launcher.place(), "writer": launcher.writer()}
    agent = launcher.Line()
    if options.get("no_agent") or not agent.connect(env, _SILENCE_SECONDS):
        return None
    answer = agent.say(request)
    while "progress" in answer:
        if show and answer["progress"]:
            show(*answer["progress"])
        if "expected" in answer:
            gated.expect(*answer["expected"])
            if commands := sys.modules.get("keelmirror.cli.install_commands"):
                commands.load_for_jobs(answer["expected"][0])
        if "order" in answer:
            gated.follow(answer["order"], lambda it: agent.tell({"answer": it}))
        answer = agent.hear()
    is_report = "warnings" in answer  # an older agent has judged too little
    if is_report and (answer["commands"] or answer.get("leftovers")):
        from keelmirror.install.locks import TreeLocks

        held.append(TreeLocks(env))
        held[-1].share(answer["locks"])
    agent.close()
    _check(answer)
    return answer if is_report else None


class _Gated:
    """What the pipeline has this process start below the gate, before it reports."""

    def __init__(self, options: Options, env: dict[str, str]) -> None:
        self._options, self._env = options, env
        self._builds: Builds | None = None

    def expect(self, folder: str, roots: list[str]) -> None:
        self.close()  # of an earlier attempt
        self._folder, self._roots = folder, roots
        if self._options.get("runs_commands"):
            from keelmirror.cli.install_commands import start_early

            start_early(self._env, folder, roots)

    def follow(self, order: Order, answer: Callable[[Answer], object]) -> None:
        from keelmirror.cli.install_builds import Builds

        self._builds = self._builds or Builds(self._env, self._folder, self._roots, answer)
        self._builds.follow(order)

    def close(self) -> int:
        builds, self._builds = self._builds, None
        return builds.close() if builds else 0


def _check(answer: dict[str, Any]) -> None:
    if "refusals" in answer or "error" in answer:
        from keelmirror.errors import Cause, KeelError, Refusal, Refused, UsageError

        if "error" in answer:
            raise (UsageError if answer.get("usage") else KeelError)(answer["error"])
        refusals = (Refusal(it[0], Cause(it[1]), *it[2:]) for it in answer["refusals"])
        raise Refused(refusals, answer["version"])


def _here(
    options: Options,
    env: dict[str, str],
    held: list[TreeLocks],
    show: ShowProgress | None,
    gated: _Gated,
) -> Report:
    import gc

    gc.disable()  # an install makes little garbage, and many objects to search for it
    from keelmirror.install.planning_ahead import PlanningAhead

    is_fresh = not os.path.exists(f"{launcher.home_of(env)}/store")
    reads_twice = all(map(os.path.isfile, options.get("requirements", ())))  # as no pipe does
    plans_ahead = is_fresh and reads_twice and not options.get("has_ended")
    ahead = PlanningAhead(options, env) if plans_ahead else None
    from keelmirror.install.tuning import tune_process

    tune_process()
    from keelmirror.client.selection.early import connect_for_install

    connect_for_install(is_fresh=is_fresh)
    from keelmirror.cli.connecting import run_with_client

    async def run(client: Any, home: Any) -> tuple[Report, Any, int]:
        import asyncio
        from contextlib import suppress

        def load() -> None:
            import keelmirror.install.messages  # noqa: F401

            if ahead:
                ahead.finish()

        async def require_clear(holdings: Any) -> None:
            from keelmirror.agent.check.judging import Judge
            from keelmirror.errors import Refused

            judge = Judge(client)
            holdings = await judge.with_listed_versions(holdings, from_upstream=False)
            if found := await judge.stopped(holdings, every_digest=False):
                raise Refused([it.located for it in found])

        async def move_names(*arguments: Any) -> None:
            from keelmirror.agent.indexes.moves import move_names_of

            await move_names_of(*arguments)

        begun = client.begin()
        if ahead:
            begun = await client.ask_ahead(begun, await asyncio.to_thread(ahead.prefixes))
        await asyncio.to_thread(load)
        from keelmirror.install import messages, pipeline, planning
        from keelmirror.install.locks import TreeLocks
        from keelmirror.install.relay import Relay
        from keelmirror.install.reporting import reported

        request = planning.request_of(options, os.getcwd(), env, home)
        loop = asyncio.get_running_loop()

        def answer(said: Answer) -> None:
            with suppress(RuntimeError):  # the loop has ended
                loop.call_soon_threadsafe(relay.hear, said)

        relay = Relay(lambda order: gated.follow(order, answer))
        request = request._replace(
            expect_commands=gated.expect, relay=relay if options.get("runs_builds") else None
        )
        held.append(locks := TreeLocks(env))
        installing = pipeline.install(
            client, request, locks, require_clear, show, begun, None, move_names
        )
        installed = await reported(installing, client, request, options)
        messages.finish_unless_commands(installed)
        if not options.get("no_agent"):
            messages.leave_uses(installed, home)
        return messages.report_of(installed, request, options), home, client.cache_bytes

    report, home, cache_bytes = run_with_client(run, options.get("timeout") or 30)
    if ahead:
        ahead.close()
    _keep_to_budget(home, cache_bytes)
    return report


def _keep_to_budget(home: Any, cache_bytes: int) -> None:
    """Where no agent does. Nothing is measured while the estimate is within the budget."""
    from keelmirror.client.transfer.budget import Budget
    from keelmirror.install.store import Store

    if sum(Store(home).estimate()) > Budget(home, cache_bytes).size:
        from keelmirror.agent.caches.pruning import try_pruning

        try_pruning(home, cache_bytes)


def leave_agent() -> None:
    """It makes later installs faster, and erases what is revoked. Nothing here waits for it."""
    from contextlib import suppress

    from keelmirror.agent.base import control
    from keelmirror.config import config_path, home_path, load_client_config
    from keelmirror.errors import KeelError

    if not os.environ.get(launcher.ISOLATED):
        with suppress(KeelError, OSError):  # the install is done, whatever becomes of this
            control.start_soon(load_client_config(config_path()), home_path(), control.asked_port())


class _ProgressLine:
    """rich takes longer to import than many installs do."""

    def __call__(self, done: int, total: int, size: int) -> None:
        filled = 30 * done // max(total, 1)
        text = f"[{'#' * filled:-<30}] {done:,} of {total:,} packages, {size / 1e6:,.1f} MB"
        width = os.get_terminal_size(sys.stderr.fileno()).columns or 80
        print(f"\r{text[: width - 1]}\x1b[K", end="", file=sys.stderr, flush=True)

    def clear(self) -> None:
        print("\r\x1b[K", end="", file=sys.stderr, flush=True)

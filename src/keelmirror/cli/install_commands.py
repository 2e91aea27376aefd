"""Running what `keel install` does not do by itself: installers, scripts and builds."""

from __future__ import annotations

import os
import subprocess

from keelmirror.install.gated import GatedRunner, RunnerGone, keel_run

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

# Should this process be killed, that one keeps the trees' locks until the installer has ended.
# The installer does not get them itself, since a daemon that a script starts would keep them.
# It also waits for the processes on its one line of input.
_HOLD_LOCKS = """trap '' HUP INT TERM; read -r more
for pid in $1 $more; do
while read -r line < /proc/$pid/stat; do case $line in *") Z "*) break;; esac; sleep 0.1; done
done"""
_early: list[GatedRunner] = []  # at most one, which nothing has used yet


def start_early(env: dict[str, str], folder: str, roots: list[str]) -> None:
    """For an install that has planned to run something, and has locked these trees."""
    from keelmirror.install.locks import TreeLocks

    try:  # noqa: SIM105 (contextlib is slow to import)
        _early.append(take_runner(env | TreeLocks(env).variables_for(roots), folder))
    except OSError:  # as at a limit on processes. It is tried again when it is needed
        pass


def load_for_jobs(folder: str) -> None:
    """What the report of the agent will need, while that is still at work."""
    if os.path.exists(f"{folder}/pnpm-lock.yaml"):
        import keelmirror.install.trees.npm.pnpm_tree
    import keelmirror.cli.report  # noqa: F401


def take_runner(env: dict[str, str], folder: str) -> GatedRunner:
    """The caller closes it."""
    if _early and _early[0].started_with == (env, folder):
        return _early.pop()
    close_unused()
    return GatedRunner(env, folder)


def close_unused() -> None:
    while _early:
        _early.pop().close()


def run_commands(
    report: dict[str, Any], env: dict[str, str], locks: list[int], may_repeat: bool
) -> list[str]:
    """If one fails and it `may_repeat`, gives the paths that may have been in its way.

    Not those that it has changed: they would be put back half made, over a good run's output.
    """
    import pickle
    import shlex
    from functools import partial

    from keelmirror.cli.report import Failure, ScriptFailure, note
    from keelmirror.errors import Refused

    jobs = report.get("jobs") or [b""] * len(report["commands"])  # an older agent has none
    each = zip(report["commands"], report["endings"], jobs, strict=True)
    for (argv, reason, own, folder), (at_end, in_the_way), job in each:
        before = {it: _snapshot(it) for it in in_the_way if may_repeat}
        what = f"`{shlex.join(argv)}`"
        scripts = "it" if reason.endswith(" script") else "them"
        note(f"keel: {reason}, so running {f'{scripts} as {what} does' if job else what}")
        load_ending, is_scripts = partial(pickle.loads, at_end), False
        try:
            if job:
                code, is_scripts = _run_job(pickle.loads(job), env | own, folder, locks)
            else:
                code = _run_installer(argv, env | own, folder, locks, load_ending)
        finally:
            if step := load_ending():
                step()
        if code == 1 and (unchanged := [it for it in before if _snapshot(it) == before[it]]):
            return unchanged
        if code:
            message = f"{'an install script' if job else what} failed"
            if stops := "postponed_for" in report and pickle.loads(report["postponed_for"]):
                note(f"keel: {message}")
                raise Refused(stops)
            raise (ScriptFailure if is_scripts else Failure)(
                message, code if code > 0 else 128 - code
            )
    for step in report["after"]:
        pickle.loads(step)()
    return []


def _snapshot(path: str) -> object:
    from keelmirror.install.trees.npm.generated import snapshot

    return snapshot(path)


def _run_job(
    job: Callable[[GatedRunner], int], env: dict[str, str], folder: str, locks: list[int]
) -> tuple[int, bool]:
    """The exit code, and whether that is the job's own, and not a refusal by the gate."""
    from keelmirror.errors import Cause

    runner, own = take_runner(env, folder), 0

    def work() -> int:
        nonlocal own
        try:
            code = job(runner)
            own = code if code in [*Cause] else 0
            return runner.finish(1 if own else code)
        except RunnerGone:
            return runner.finish(1) or 1

    try:
        code = _holding(locks, runner.process, work, runner.hang_up)
    finally:
        runner.close()
    return own if own and code == 1 else code, code not in [*Cause]


def _run_installer(
    argv: list[str], env: dict[str, str], folder: str, locks: list[int], load: Callable[[], object]
) -> int:
    """`load` imports meanwhile what is needed at the end."""
    with keel_run(argv, env, folder) as installer:

        def work() -> int:
            load()
            return installer.wait()

        try:
            return _holding(locks, installer, work, lambda: None)
        finally:
            installer.kill()


def holder_of(locks: list[int], pid: int) -> subprocess.Popen[bytes]:
    """The caller kills it."""
    return subprocess.Popen(
        ["/bin/sh", "-c", _HOLD_LOCKS, "keel-locks", str(pid)],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        pass_fds=locks,
    )


def _holding(
    locks: list[int],
    process: subprocess.Popen[bytes],
    work: Callable[[], int],
    hang_up: Callable[[], None],
) -> int:
    """If the work is cut short, so are its programs, and the locks outlast them all."""
    with holder_of(locks, process.pid) as holder:
        try:
            code = work()
        except BaseException:
            pids = _interrupt(process.pid)
            hang_up()
            assert holder.stdin
            holder.stdin.write(f"{' '.join(map(str, pids))}\n".encode())
            holder.stdin.close()
            process.wait()
            raise
        holder.kill()
    return code


def _interrupt(top: int) -> list[int]:
    """As a terminal would: it and all below it that are in this process's group. Gives those."""
    import signal
    from contextlib import suppress

    parents, ours = {}, set()
    for name in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError), open(f"/proc/{name}/stat", "rb") as file:
            _, parent, group, *_ = file.read().rpartition(b")")[2].split()
            parents[int(name)] = int(parent)
            ours.update([int(name)] * (int(group) == os.getpgrp()))
    below = [top]
    for pid in below:  # the gate lies between, in a group of its own
        below += (it for it, parent in parents.items() if parent == pid)
    for pid in (found := [it for it in below if it in ours]):
        with suppress(OSError):
            os.kill(pid, signal.SIGINT)
    return found

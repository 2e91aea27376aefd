"""Noticing the installers below a command that have lost keel's variables, as below `env -i`.

No hook and no leased file reaches those. So an idle child of the launcher looks for them, and stops
each until the agent has vetted it. A child of the agent does the same for `keel setup` shells.
Like the launcher, this file imports little.
"""

from __future__ import annotations

import _thread
import os
import select
import time

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
    from collections.abc import Callable, Collection, Iterator
else:
    import _signal as signal

# Native installers can be done in milliseconds. Loading one of these wakes the watcher at once.
_LIBRARIES = ("libdl.so.2", "libuv.so.1", "libgcc_s.so.1")
_IN_OPEN = 0x20
_POLL_SECONDS = 0.05  # for Python's installers, which take several times as long to start
_REST = 100  # times as long as a search took, for a command with very many processes or threads
_SHARE, _BURST_SECONDS = 0.05, 0.5  # of a core, which watching shells may take in the long run
_INTERPRETERS = ("node", "nodejs", "python", "pypy")
# These take no notice when a child stops. Others, such as su and sudo, would then stop themselves.
_PATIENT = (*_INTERPRETERS, "sh", "ash", "bash", "dash", "zsh", "make", "timeout", "xargs")
# Options of those interpreters whose value is the next word, and Python's that have none.
_VALUED_OPTIONS = """-C -r --allow-fs-read --allow-fs-write --build-snapshot-config
    --check-hash-based-pycs --conditions --cpu-prof-dir --cpu-prof-interval --cpu-prof-name
    --debug-port --diagnostic-dir --disable-proto --disable-warning --dns-result-order --env-file
    --env-file-if-exists --experimental-loader --experimental-sea-config
    --experimental-test-tag-filter --heap-prof-dir --heap-prof-interval --heap-prof-name
    --heapsnapshot-near-heap-limit --heapsnapshot-signal --icu-data-dir --import --input-type
    --inspect-port --inspect-publish-uid --loader --localstorage-file --max-http-header-size
    --max-old-space-size-percentage --network-family-autoselection-attempt-timeout --openssl-config
    --redirect-warnings --report-dir --report-directory --report-filename --report-signal --require
    --secure-heap --secure-heap-min --snapshot-blob --test-concurrency --test-coverage-branches
    --test-coverage-exclude --test-coverage-functions --test-coverage-include --test-coverage-lines
    --test-global-setup --test-isolation --test-name-pattern --test-random-seed --test-reporter
    --test-reporter-destination --test-rerun-failures --test-shard --test-skip-pattern
    --test-timeout --title --tls-cipher-list --tls-keylog --trace-event-categories
    --trace-event-file-pattern --trace-require-module --unhandled-rejections --use-largepages
    --v8-pool-size --watch-kill-signal --watch-path"""
_VALUED = _VALUED_OPTIONS.split()
_PYTHONS_FLAGS = "bBdEiIOPqRsSuvx"


class DescendantWatcher:
    def __init__(
        self,
        names: Collection[str],
        guards: Collection[str],
        own_guards: dict[str, tuple[str, str]],
        vet: Callable[[int], object],
    ) -> None:
        """`vet` gets the id of each program of these names whose environment lacks a guard.

        Some names have one more guard of their own, and an option by which they ignore it.
        """
        self._own_guards = own_guards
        self._names, self._guards, self._vet = names, list(map(os.fsencode, guards)), vet

    def start(self) -> None:
        """Watch this process's descendants, from a child."""
        root = os.getpid()
        loads, (ended, self._running) = _watch_libraries(), os.pipe()
        self._pid = os.fork()
        if not self._pid:
            try:
                signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
                os.setpgid(0, 0)  # to let its installers go on if the launcher's group is killed
                for opened in set(map(int, os.listdir("/proc/self/fd"))) - {ended, *loads}:
                    os.closerange(opened, opened + 1)
                self._watch(ended, loads, [root], lambda: False)
            finally:
                os._exit(0)
        for opened in (ended, *loads):
            os.close(opened)

    def stop(self) -> None:
        os.close(self._running)

    def wait(self) -> None:
        os.waitpid(self._pid, 0)

    def watch_shells(self, link: str) -> None:
        """Each line of the input has the ids of all. After its end, those that are still open are
        watched until the next agent's watcher has put its own id in `link`.
        """
        from contextlib import suppress

        def is_newest() -> bool:
            with suppress(OSError):
                return os.readlink(link) == str(os.getpid())
            return False

        loads = _watch_libraries()
        with suppress(OSError):
            os.unlink(link)
        with suppress(OSError):  # a full disk
            os.symlink(str(os.getpid()), link)
        os.dup2(2, 1)
        self._watch(0, loads, [], is_newest, _SHARE)

    def _watch(
        self,
        orders: int,
        loads: list[int],
        roots: list[int],
        stays: Callable[[], bool],
        share: float = 1.0,
    ) -> None:
        """`stays` says whether to go on once the orders have ended."""
        inputs = [orders]
        seen: set[int] = set()
        vetting: list[_thread.LockType] = []
        pause, unread, spent_until = _POLL_SECONDS, b"", 0.0
        while True:
            # Every program on the machine loads those, and a shell may be open for weeks.
            is_thrifty = spent_until - time.monotonic() > _BURST_SECONDS / share
            ready = select.select([*inputs, *([] if is_thrifty else loads)], [], [], pause)[0]
            read = {it: os.read(it, 1 << 16) for it in ready}
            if read.get(orders) == b"":
                inputs = []
            if not inputs:
                roots = [it for it in roots if os.path.exists(f"/proc/{it}/cwd")]
                if not (roots and stays()):
                    break
            *lines, unread = (unread + read.get(orders, b"")).split(b"\n")
            roots = [*map(int, lines[-1].split())] if lines else roots
            began, running = time.thread_time(), set()
            for pid in _below(roots):
                running.add(pid)
                try:
                    if pid not in seen and self._is_unguarded(pid):
                        seen.add(pid)
                        vetting = [*(it for it in vetting if it.locked()), self._hold(pid)]
                except OSError:  # it has ended, or is another user's
                    pass
            seen &= running
            pause = max(_POLL_SECONDS, _REST * (took := time.thread_time() - began))
            spent_until = max(spent_until, time.monotonic()) + took / share
        for lock in vetting:  # or one that outlives the command would stay stopped
            lock.acquire()

    def _is_unguarded(self, pid: int) -> bool:
        name, *words = os.fsdecode(_read(f"{pid}/cmdline")).split("\0")
        if _plain(name) in _INTERPRETERS:
            name = "".join(after_options(words)[:1])
        if _plain(name) not in self._names:
            return False
        env = _read(f"{pid}/environ")
        own, option = self._own_guards.get(_plain(name), ("", None))
        if option == "-I":  # Python's own, which may be joined to others. `-E` does as much
            flags = (it for it in words[: -len(after_options(words))] if it[1:].isalpha())
            words = [option for it in flags if "I" in it or "E" in it]
        return option in words or not all(it in env for it in (*self._guards, os.fsencode(own)))

    def _may_stop(self, pid: int) -> bool:
        """If not, it is vetted as it runs. A shell with job control would go on without it."""
        parent = int(_read(f"{pid}/stat").rpartition(b")")[2].split()[1])
        if os.getpgid(pid) != os.getpgid(parent) and os.getsid(pid) == os.getsid(parent):
            return False
        name = _plain(os.fsdecode(_read(f"{parent}/cmdline")).partition("\0")[0])
        return name in _PATIENT or name in self._names

    def _hold(self, pid: int) -> _thread.LockType:
        """Gives a lock that is held until the process may go on."""

        def vet() -> None:
            try:
                self._vet(pid)
            finally:
                go_on()

        def go_on() -> None:
            try:
                os.kill(pid, signal.SIGCONT if stops else 0)
            except OSError:  # it was refused
                pass
            finally:
                lock.release()

        if stops := self._may_stop(pid):
            os.kill(pid, signal.SIGSTOP)
        (lock := _thread.allocate_lock()).acquire()
        try:
            _thread.start_new_thread(vet, ())
        except RuntimeError:  # out of threads
            vet()
        return lock


def after_options(words: list[str]) -> list[str]:
    """Of an interpreter's arguments, its script or module and those that follow."""
    rest = iter(words)
    for word in (it.removesuffix(".__main__") for it in rest):
        if not word.startswith("-"):
            return [word, *rest]
        last = word[1:].lstrip(_PYTHONS_FLAGS)  # they can be joined, as in `-Impip`
        if last.startswith("m") and last[1:].isidentifier():
            return [last[1:], *rest]
        if last in ("W", "X") or word in _VALUED:
            next(rest, None)
    return []


def _plain(word: str) -> str:
    """`/bin/npm-cli.js`, `pip3.12` and the title `npm install` go by their first letters."""
    name = os.path.basename(word).partition(" ")[0].partition("-")[0].partition(".")[0]
    return name.rstrip("0123456789")


def _below(roots: list[int]) -> Iterator[int]:
    """With the roots, since a shell may become the installer by `exec`."""
    yield from roots
    pending = [*roots]
    for parent in pending:
        try:
            for thread in os.listdir(f"/proc/{parent}/task"):
                children = [*map(int, _read(f"{parent}/task/{thread}/children").split())]
                yield from children
                pending += (it for it in children if it not in roots)
        except OSError:  # it has ended
            pass


def _read(path: str) -> bytes:
    with open(f"/proc/{path}", "rb", buffering=0) as file:
        return file.read()


def _watch_libraries() -> list[int]:
    """A descriptor that is readable once any program has loaded one, if the kernel has one left."""
    try:
        import ctypes
    except ImportError:  # a Python that was built without it
        return []
    libc = ctypes.CDLL(None)
    if (events := libc.inotify_init1(os.O_CLOEXEC)) < 0:
        return []
    mapped = (it.rpartition(b" ")[2] for it in _read("self/maps").splitlines() if b"/libc." in it)
    for folder in set(map(os.path.dirname, mapped)):
        for name in _LIBRARIES:
            libc.inotify_add_watch(events, os.path.join(folder, os.fsencode(name)), _IN_OPEN)
    return [events]

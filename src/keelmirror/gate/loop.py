"""Running the loop that answers paused calls, and taking its questions to the judges.

One thread serves at a time, since handing each call to another costs more than answering it. A
thread that is held up, by a large archive or a slow file system, is replaced at once.
"""

from __future__ import annotations

import _thread
import errno
import os
import time

from keelmirror.gate import below, certifi_bundles, kernel, other_users
from keelmirror.gate import plain_loop as plain
from keelmirror.gate.libraries import built_library
from keelmirror.gate.magics import is_archive
from keelmirror.gate.plain_loop import AGAIN, HIDDEN, NO, QUIET, THIS_ONCE, YES
from keelmirror.gate.preloading import Preloader
from keelmirror.gate.programs import (
    command_line,
    has_native_verb,
    loads_packages,
    size_if_large,
)
from keelmirror.gate.table import built, table

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from keelmirror.gate.interface import Judge

_BRIEF_SECONDS, _IDLE_SECONDS = 0.002, 0.1
_MOST_THREADS, _MOST_NOTES = 256, 20
_HIDDEN = (
    "the files of {}, and so denied them: the kernel hides a process that has changed its user or"
    " guards its memory. Start keel as that user, give it CAP_SYS_PTRACE, or use --no-gate"
)
_TOO_DEEP = (
    "{}, and so denied it: its whole path is over 4,095 bytes, where the gate allows no package,"
    " archive, link or rename. Use a shorter path, or --no-gate"
)
_UNREADABLE = (
    "{}, and so denied it: it may be run but not read, and its size and arguments are those of an"
    " installer. Make it readable, or use --no-gate"
)


class Loop:
    def __init__(
        self, join: Callable[[int], int], tell: Callable[[int, str], object] | None = None
    ) -> None:
        """`join` gives the descriptor for a process that asks for the gate. `tell` takes each
        failure to its process, where no launcher will report them.
        """
        self._tell, self._told = tell, (0, "")
        self._judges: list[Judge] = []
        self.unseen: dict[str, None] = {}  # programs that went on unjudged
        self.failures: dict[str, None] = {}  # of calls that were denied for want of an answer
        self.forget = built.forget
        self._taken: dict[int, other_users.Ids | None] = {}  # by threads that decide a call again
        self._seen_starting = set[tuple[bytes, int]]()  # large programs, by first word and size
        self._parts: dict[int, bytes] = {}  # of the path that each hidden thread is telling
        self._join, self._threads = join, list[None]()
        library = built_library("_restart")
        self._preloader = Preloader(library, lambda: table.fd) if library else None

    @property
    def judges(self) -> list[Judge]:
        """All must agree. Call `forget` after adding one."""
        return self._judges

    @judges.setter
    def judges(self, judges: list[Judge]) -> None:
        self._judges, table.has_one_judge = judges, len(judges) == 1

    def start(self, listener: int, noted: memoryview | None = None) -> None:
        calls = b"".join(plain.CALL.pack(*it) for it in kernel.paused_calls(os.uname().machine))
        first = self.judges[0]
        table.prepare(first.magics, first.named, first.held, first.made_at)
        built.progress()
        self._arguments = (
            listener,
            calls,
            self._ask,
            noted or memoryview(bytearray(plain.NOTED_BYTES)),
        )
        _thread.start_new_thread(self._serve, ())
        _thread.start_new_thread(self._replace_held_up_threads, ())

    def _serve(self) -> None:
        self._threads.append(None)
        try:
            built.serve(*self._arguments)
        finally:
            self._threads.pop()

    def _replace_held_up_threads(self) -> None:
        """What holds one up may itself wait at the gate, as a FUSE server or an agent may."""
        last, pause = (-1, 0), _BRIEF_SECONDS
        while True:
            time.sleep(pause)
            _, receivers = now = built.progress()
            is_idle = now == last and receivers
            pause = min(2 * pause, _IDLE_SECONDS) if is_idle else _BRIEF_SECONDS
            if now == last and not is_idle and len(self._threads) < _MOST_THREADS:
                try:  # noqa: SIM105 (contextlib is slow to import)
                    _thread.start_new_thread(self._serve, ())
                except RuntimeError:  # out of threads, for now
                    pass
            last = now

    def _ask(self, question: int, pid: int, raw_path: bytes, fd: int) -> int:
        """The judges always work with the gate's own ids."""
        thread, answer = _thread.get_ident(), YES
        if question in (plain.HAS_LIST, plain.SUPPLY, plain.CONFINING):
            return self._preload(question, pid, os.fsdecode(raw_path))
        if question == plain.AS_ITS_USER:
            self._taken[thread] = other_users.ids_of(pid)
        elif question == plain.AS_THE_GATE:
            del self._taken[thread]
        elif thread in self._taken:
            other_users.take(None)
            answer = self._answer(question, pid, raw_path, fd)
        else:
            return self._answer(question, pid, raw_path, fd)
        other_users.take(self._taken.get(thread))
        return answer

    def _preload(self, question: int, pid: int, name: str) -> int:
        """If that fails, the program starts without the library."""
        try:
            if question == plain.SUPPLY and os.fsencode(name).endswith(certifi_bundles.NAMES):
                return certifi_bundles.supply(pid, name)
            if self._preloader and question == plain.SUPPLY:
                return self._preloader.supply(pid, name)
            if self._preloader and question == plain.CONFINING:
                self._preloader.note_confined(pid)
            elif self._preloader:
                return self._preloader.has_list(pid)
        except OSError:
            pass
        return -1 if question == plain.SUPPLY else NO

    def _answer(self, question: int, pid: int, raw_path: bytes, fd: int) -> int:
        path, judges = os.fsdecode(raw_path), self.judges
        try:
            if question == plain.JOIN:
                return self._join(pid)
            if question == plain.LEVEL:
                answers = {judge.level_is_clean(path) for judge in judges}
                return NO if False in answers else THIS_ONCE if None in answers else YES
            if question == plain.MADE:
                return QUIET if all([judge.made(path, pid) for judge in judges]) else YES  # noqa: C419 (each hears)
            if question == plain.MOVING:
                for judge in judges:
                    judge.moving(path, pid)
                return YES
            if question == plain.EXPIRED:
                return self._expire()
            if question == plain.STARTED:
                is_read = os.access(path, os.R_OK) or not os.access(path, os.F_OK)  # as a memfd
                if self._may_be_unread_installer(pid, is_read=is_read):
                    return NO
                return all(judge.may_start(path, pid) for judge in judges)
            if (name := below.name_of(pid)) == below.OWN_NAME:
                return THIS_ONCE
            if question == plain.UNSEEN:
                return self._note_unseen(pid, os.fsdecode(name), fd, can_tell=bool(path))
            if question == plain.TOLD:
                return self._may_read_told(pid, raw_path, fd)
            if question in (plain.DEEP_READ, plain.DEEP_MAKE, plain.DEEP_MOVE):
                return self._may_go_deep(question, pid, raw_path, fd)
            if question == plain.FOLDER:
                return all(judge.folder_is_clean(path) for judge in judges)
            if question == plain.OPEN:
                return all(judge.may_open(path, pid) for judge in judges)
            if question == plain.ARCHIVE:
                return all(judge.may_open_archive(path, fd, pid) for judge in judges)
            return all(judge.may_run_in(path, pid) for judge in judges)
        except Exception as error:
            if question == plain.LEVEL:  # it is met again with the question about the whole path
                return NO
            self._note_failure(pid, f"{path or 'a file'}: {error!r}")
            return -1 if question == plain.JOIN else NO

    def _may_read_told(self, pid: int, part: bytes, inode: int) -> int:
        """HIDDEN if that path means another file here."""
        told = self._parts.pop(pid, b"") + part
        if len(part) == plain.TOLD_AT_ONCE:
            self._parts[pid] = told
            return YES
        path, judges = os.fsdecode(told), self.judges
        try:
            fd = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOCTTY)
        except OSError:
            return HIDDEN
        try:
            if os.fstat(fd).st_ino % 2**31 != inode:
                return HIDDEN
            folder = path.rpartition("/")[0] or "/"
            if not all(it.folder_is_clean(folder) or it.may_open(path, pid) for it in judges):
                return NO
            return not is_archive(fd) or all(it.may_open_archive(path, fd, pid) for it in judges)
        finally:
            os.close(fd)

    def _may_go_deep(self, question: int, pid: int, name: bytes, folder: int) -> bool:
        """A rename could take a package that the command has laid out of its end's sight."""
        from keelmirror.gate import deep_folders

        if question == plain.DEEP_MAKE and deep_folders.may_make(name):
            return True
        above = question == plain.DEEP_READ and deep_folders.named_folder_above(pid, folder, name)
        if above and all(judge.is_outside_packages(above) for judge in self.judges):
            return True
        self._note_failure(pid, _TOO_DEEP.format(os.fsdecode(name)))
        return False

    def _expire(self) -> int:
        """An answer that comes meanwhile would lose its deadline, so they forget twice."""
        for judge in self.judges:
            judge.forget_verdicts()
        table.renew()
        for judge in self.judges:
            judge.forget_verdicts()
        return YES

    def _note_failure(self, pid: int, text: str) -> None:
        if self._tell and self._told != (pid, text):
            self._told = pid, text
            self._tell(pid, text)
        elif len(self.failures) < _MOST_NOTES:
            self.failures[text] = None

    def _may_be_unread_installer(self, pid: int, *, is_read: bool) -> bool:
        """Only its file shows that a program is none. One that hides later has shown it by then."""
        if not (has_native_verb(call := command_line(pid)) and (size := size_if_large(pid))):
            return False
        program = call.partition(b"\0")[0], size  # it may blank its other words
        if is_read:
            self._seen_starting.add(program)
        if is_unread := program not in self._seen_starting:
            self._note_failure(pid, _UNREADABLE.format(os.fsdecode(below.name_of(pid))))
        return is_unread

    def _note_unseen(self, pid: int, name: str, error: int, *, can_tell: bool) -> int:
        """The kernel hides a process that guards secrets, as gpg does, or is another user's."""
        if error in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):
            raise OSError(error, os.strerror(error))
        if (
            error == errno.EPERM
            and _thread.get_ident() not in self._taken
            and other_users.ids_of(pid)
        ):
            return AGAIN
        if error == errno.EPERM and can_tell:
            return HIDDEN
        if error == errno.EPERM and loads_packages(name, command_line(pid)):
            self._note_failure(pid, _HIDDEN.format(name))
            return NO
        if error == errno.EPERM and self._may_be_unread_installer(pid, is_read=False):
            return NO
        if name and error != errno.ESRCH and len(self.unseen) < _MOST_NOTES:
            self.unseen[name] = None
        return YES

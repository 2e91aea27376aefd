"""`_loop.c` in Python, for a keel that was installed without a C compiler. Its comments apply.

It shares no table, so every call is paused, and every new folder is asked about.
"""

from __future__ import annotations

import _thread
import ctypes
import errno
import fcntl
import os
import select
import stat
import struct
import time

from keelmirror.gate import certifi_bundles
from keelmirror.gate.below import JOINING
from keelmirror.gate.kernel import (
    ACCESS,
    CONFINE,
    EXEC,
    MAKE,
    MOVE,
    MOVE_FROM,
    NOT_READING,
    READ,
    READ_HOW,
    START,
    libc,
)
from keelmirror.gate.marks import TOLD_BY
from keelmirror.gate.preloading import LIBRARY, LIST

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

FOLDER, OPEN, ARCHIVE, RUN_IN, MADE, UNSEEN, JOIN, MOVING, STARTED = range(9)  # questions
AS_ITS_USER, AS_THE_GATE, HAS_LIST, SUPPLY, LEVEL, EXPIRED, CONFINING = range(9, 16)
DEEP_READ, DEEP_MAKE, DEEP_MOVE = range(16, 19)  # with a name, and the descriptor that it starts at
TOLD, TOLD_AT_ONCE = 19, 24  # a part of a hidden process's path, and its bytes
NO, YES, THIS_ONCE, AGAIN, QUIET, HIDDEN = range(6)  # answers
CALL, MAGIC, HEAD = struct.Struct("Iiiii"), struct.Struct("II24s"), 512
MAGICS, NEVER = 16, 2**63 - 1

_PAUSED, _REPLY = struct.Struct("QIIiIQ6Q"), struct.Struct("QqiI")
_RECEIVE, _SEND, _ADD_FD = 0xC0502100, 0xC0182101, 0x40182103
_HELD_AT, _free_places = 8 + _PAUSED.size, [*range(512)]  # for the calls that are being decided
NOTED_BYTES, _first_run = _HELD_AT + 8 * len(_free_places), _thread.allocate_lock()
_EARLIER_CALLS, _LATER_CALLS = 100_000, 1000  # than the last one that a killed gate has noted
_SET_FLAGS, _WAKE_ON_THIS_CORE = 0x40082104, 1
_GO_ON, _WORKING_FOLDER, _OPENAT2, _PAGE, _PATH_MAX = 1, -100, 437, 4096, 4096
_PLACE = os.O_PATH | os.O_CLOEXEC
_IN_ROOT = struct.pack("QQQ", _PLACE, 0, 0x10)
_OWN = {b"/proc/self/": b"", b"/proc/thread-self/": b"", b"/dev/fd/": b"fd"}
_GO_STARTS, _KILL = b"/sys/kernel/mm/transparent_hugepage/hpage_pmd_size", 9
_SUPPLIED = LIST.encode(), LIBRARY.encode()
_UNSEEN = errno.EPERM, errno.EMFILE, errno.ENFILE, errno.ENOMEM
_TRUSTED_NS, _SETTLED_NS, _SLOTS = 10_000_000, 20_000_000, 1 << 15

_DESCRIPTIONS = [it.encode() for each in TOLD_BY.values() for it in each]

_known: dict[bytes, tuple[int, int, int]] = {}  # clean folders: the state, the stamp, and when
_age = _received = 0
_receivers: list[None] = []  # one for each thread that waits for a call
_magics: list[tuple[int, bytes]] = []
_until, _new_since = (NEVER, NEVER), NEVER


def prepare(rules: bytes) -> int:
    given = MAGIC.iter_unpack(rules[: MAGICS * MAGIC.size])
    _magics[:] = ((at, magic[:size]) for at, size, magic in given if size)
    return -1


def forget() -> None:
    global _known
    _known = {}


def epoch() -> int:
    return 0


def end_at(boot: int, real: int) -> None:
    global _until
    _until = boot, real


def switch_to(lists: bool, tells_all: bool, new_since: int) -> None:
    global _new_since
    _new_since = new_since


def stamp(folder: bytes, must_be_settled: bool) -> int:
    try:
        found = [os.stat(it) for it in (folder, folder + b"/package.json")]
    except OSError:
        return 0
    if must_be_settled and max(it.st_ctime_ns for it in found) > time.time_ns() - _SETTLED_NS:
        return 0
    return hash((*((it.st_dev, it.st_ino, it.st_ctime_ns) for it in found),)) % 2**64


def last_change(folder: bytes) -> int:
    return NEVER


def vouch(since: int, stamps: bytes) -> None:
    pass


def progress() -> tuple[int, int]:
    return _received, len(_receivers)


def interrupt_unanswered(listener: int, noted: memoryview) -> None:
    """The calls that a killed gate had received. Nobody can read them again, so they get EINTR.

    The kernel numbers calls in turn, and takes an answer only for one that has been received.
    """
    last = int.from_bytes(noted[:8], "little") or int.from_bytes(noted[8:16], "little")
    noted[:8] = last.to_bytes(8, "little")
    held, noted[_HELD_AT:] = [*noted[_HELD_AT:].cast("Q")], bytes(NOTED_BYTES - _HELD_AT)
    for call in (*filter(None, held), *range(last - _EARLIER_CALLS, last + _LATER_CALLS)):
        try:  # noqa: SIM105 (contextlib is slow to import)
            fcntl.ioctl(listener, _SEND, _REPLY.pack(call % 2**64, 0, -errno.EINTR, 0))
        except OSError:
            pass


def serve(
    listener: int, calls: bytes, ask: Callable[[int, int, bytes, int], int], noted: memoryview
) -> None:
    """`noted` gets the last call's number, and those of the calls that are being decided. The
    kernel itself writes the first call there, since a kill can come before the next instruction.
    """
    global _received
    gate, waiting = _Gate(listener, calls, ask), select.poll()
    waiting.register(listener, select.POLLIN)
    try:  # noqa: SIM105 (contextlib is slow to import)
        fcntl.ioctl(listener, _SET_FLAGS, _WAKE_ON_THIS_CORE)
    except OSError:
        pass
    is_first = _first_run.acquire(blocking=False) and not any(noted)
    while not _receivers:
        paused, is_first = (
            noted[8:_HELD_AT] if is_first else memoryview(bytearray(_PAUSED.size)),
            False,
        )
        _receivers.append(None)
        while True:
            try:
                fcntl.ioctl(listener, _RECEIVE, paused)
                break
            except OSError:
                if waiting.poll()[0][1] & (select.POLLHUP | select.POLLNVAL):
                    return
        noted[:8] = paused[:8]
        held = _HELD_AT + 8 * (place := _free_places.pop())
        noted[held : held + 8] = paused[:8]
        _received += 1
        _receivers.pop()
        call, pid, _, number, arch, _, *arguments = _PAUSED.unpack(paused)
        reply = gate.decide(call, pid, arch, number, arguments)
        if gate.again:
            ask(AS_ITS_USER, pid, b"", -1)
            reply = gate.decide(call, pid, arch, number, arguments)
            ask(AS_THE_GATE, pid, b"", -1)
            gate.again = False
        try:  # noqa: SIM105 (contextlib is slow to import)
            fcntl.ioctl(listener, _SEND, _REPLY.pack(call, *reply))
        except OSError:  # it was killed
            pass
        noted[held : held + 8] = bytes(8)
        _free_places.append(place)


class _Gate:
    def __init__(
        self, listener: int, calls: bytes, ask: Callable[[int, int, bytes, int], int]
    ) -> None:
        self._listener, self._asking, self.again = listener, ask, False
        self._calls = {it[:2]: it[2:] for it in CALL.iter_unpack(calls)}

    def _ask(self, question: int, pid: int, path: bytes, fd: int) -> int:
        answer = self._asking(question, pid, path, fd)
        self.again |= question == UNSEEN and answer == AGAIN
        return answer

    def decide(
        self, call: int, pid: int, arch: int, number: int, arguments: list[int]
    ) -> tuple[int, int, int]:
        """The call's result, its error and whether it goes on."""
        global _age
        kind, folder_at, path_at = self._calls[arch, number]
        folder = _WORKING_FOLDER if folder_at < 0 else ctypes.c_int(arguments[folder_at]).value
        if kind == READ and folder == JOINING:
            return self._give(call, self._ask(JOIN, pid, b"", -1))
        if kind == CONFINE:
            return 0, 0, _GO_ON
        if time.clock_gettime_ns(time.CLOCK_BOOTTIME) >= _until[0] or time.time_ns() >= _until[1]:
            self._ask(EXPIRED, pid, b"", -1)
        width = (1 << (64 if arch & 0x80000000 else 32)) - 1
        try:
            how = peek(pid, arguments[2] & width, 8) if kind == READ_HOW else b""
            if int.from_bytes(how, "little") & NOT_READING:
                return 0, 0, _GO_ON
            _age += START <= kind < ACCESS
            if kind == START or (name := _read_name(pid, arguments[path_at] & width)) == _GO_STARTS:
                kind, name = START, b"/proc/self/exe"
            if kind == ACCESS:
                has_list = name == _SUPPLIED[0] and self._ask(HAS_LIST, pid, b"", -1)
                return 0, 0, 0 if has_list else _GO_ON
            is_bundle = (
                name.endswith(certifi_bundles.NAMES) and not arguments[path_at + 1] & os.O_CLOEXEC
            )
            is_supplied = kind == READ and (is_bundle or name in _SUPPLIED)
            if is_supplied and (fd := self._ask(SUPPLY, pid, name, -1)) >= 0:
                return self._give(call, fd)
            if kind == MOVE:
                origin = _WORKING_FOLDER if folder_at < 0 else ctypes.c_int(arguments[0]).value
                moved = _read_name(pid, arguments[folder_at >= 0] & width)
                self._answer_for(pid, MOVE_FROM, origin, moved)
        except OSError as error:
            fails = kind == ACCESS or error.errno in (errno.EFAULT, errno.ENAMETOOLONG)
            answer = YES if fails else self._ask(UNSEEN, pid, b"", error.errno or 0)
        else:
            answer = self._answer_for(pid, kind, folder, name)
            if answer != NO and kind in (START, EXEC):
                answer = self._answer_for(pid, EXEC, _WORKING_FOLDER, b".")
        if answer == NO and kind == START:
            libc.kill(pid, _KILL)
        return (0, -errno.EACCES, 0) if answer == NO else (0, 0, _GO_ON)

    def _give(self, call: int, fd: int) -> tuple[int, int, int]:
        if fd < 0:
            return 0, 0, _GO_ON
        try:
            adding = bytearray(struct.pack("QIIII", call, 0, fd, 0, os.O_CLOEXEC))
            return fcntl.ioctl(self._listener, _ADD_FD, adding), 0, 0
        except OSError as error:
            return 0, -(error.errno or errno.EIO), 0
        finally:
            os.close(fd)

    def _answer_for(self, pid: int, kind: int, folder: int, name: bytes) -> int:
        fd = -1
        try:
            fd, last = reach_or_folder(pid, folder, name, kind >= MAKE)
            status = os.fstat(fd)
            path = path_of(pid, fd, status, last or b"")
            if kind >= MAKE:
                if kind != MAKE or not os.access(path, os.F_OK):
                    self._ask(MOVING if kind == MOVE_FROM else MADE, pid, path, -1)
                return YES
            if kind == EXEC and name == b".":
                return self._folder_answer(pid, path) or self._ask(RUN_IN, pid, path, -1)
            if kind >= START if last is not None else not stat.S_ISREG(status.st_mode):
                return YES
            answer = self._file_answer(pid, path, fd if last is None else -1)
            return self._ask(STARTED, pid, path, -1) if kind == START and answer != NO else answer
        except OSError as error:
            if error.errno == errno.EOVERFLOW and kind != MOVE_FROM:
                question = {MAKE: DEEP_MAKE, MOVE: DEEP_MOVE}.get(kind, DEEP_READ)
                return self._ask(question, pid, name, folder)
            return self._ask(UNSEEN, pid, b"", error.errno) if error.errno in _UNSEEN else YES
        finally:
            if fd >= 0:
                os.close(fd)

    def _file_answer(self, pid: int, path: bytes, place: int) -> int:
        written = 0 if place < 0 else os.fstat(place).st_ctime_ns
        answer = self._folder_answer(pid, os.path.dirname(path), written)
        if answer == THIS_ONCE:
            return YES
        if answer == NO and self._ask(OPEN, pid, path, -1) == NO:
            return NO
        return YES if place < 0 else self._archive_answer(pid, path, place)

    def _archive_answer(self, pid: int, path: bytes, place: int) -> int:
        fd = os.open(f"/proc/self/fd/{place}", os.O_RDONLY | os.O_NONBLOCK)
        try:
            head = os.pread(fd, HEAD, 0)
            is_archive = any(head.startswith(magic, at) for at, magic in _magics)
            is_new = os.fstat(fd).st_ctime_ns >= _new_since
            return self._ask(ARCHIVE, pid, path, fd) if is_archive or is_new else YES
        finally:
            os.close(fd)

    def _folder_answer(self, pid: int, folder: bytes, written: int = 0) -> int:
        known, now = _known, time.time_ns()
        state = hash((_age, *_dates(_with_all_above(folder), b"package.json")))
        its_state, its_stamp, looked = known.get(folder, (-1, 0, 0))
        if its_state == state and written + _SETTLED_NS <= looked <= now < looked + _TRUSTED_NS:
            return YES
        stamp = _stamp_of(folder)
        answer = YES if stamp and stamp == its_stamp else self._ask(FOLDER, pid, folder, -1)
        if answer == YES:
            if len(known) >= _SLOTS:
                known.clear()
            known[folder] = state, stamp, now
        return answer


def _with_all_above(folder: bytes) -> list[bytes]:
    names = folder.rstrip(b"/").split(b"/")
    return [b"/".join((*names[: depth + 1], b"")) for depth in range(len(names))]


def _dates(folders: list[bytes], *names: bytes) -> list[tuple[int, int, int]]:
    """With the inode and the device, for those that are there."""
    paths = (it + name for it in folders for name in names)
    try:
        found = [os.stat(it) for it in paths if os.access(it, os.F_OK)]
    except OSError:
        return [(time.time_ns(), 0, 0)]
    return [(it.st_ctime_ns, it.st_ino, it.st_dev) for it in found]


def _stamp_of(folder: bytes) -> int:
    settled, folders = time.time_ns() - _SETTLED_NS, _with_all_above(folder)
    if len(dates := _dates(folders, b"")) < len(folders):
        return 0
    dates += _dates(folders, b"package.json", *_DESCRIPTIONS)
    return hash((*dates,)) if max(dates)[0] <= settled else 0


def peek(pid: int, address: int, size: int) -> bytes:
    to, one = ctypes.create_string_buffer(size), ctypes.c_ulong(1)
    here, there = struct.pack("PN", ctypes.addressof(to), size), struct.pack("QQ", address, size)
    if libc.process_vm_readv(pid, here, one, there, one, ctypes.c_ulong(0)) < 0:
        raise OSError(ctypes.get_errno(), "")
    return to.raw


def _read_name(pid: int, address: int) -> bytes:
    name = b""
    while len(name) < _PATH_MAX:
        size = min(_PAGE - (address + len(name)) % _PAGE, _PATH_MAX - len(name))
        name += peek(pid, address + len(name), size)
        if (end := name.find(0)) >= 0:
            return name[:end]
    raise OSError(errno.ENAMETOOLONG, "")


def _reach(pid: int, folder: int, name: bytes) -> int:
    if own := next(filter(name.startswith, _OWN), None):
        base, name = _OWN[own], name[len(own) :]
    elif name == b"/dev/stdin":
        base, name = b"", b"fd/0"
    elif name.startswith(b"/"):
        base = b"root"
    else:
        base = b"cwd" if folder == _WORKING_FOLDER else b"fd/%d" % folder
    try:
        start = os.open(b"/proc/%d/%s" % (pid, base), _PLACE)
    except PermissionError:
        raise OSError(errno.EPERM, "") from None
    if not (name := name.lstrip(b"/")):
        return start
    try:
        if base == b"root":
            size = ctypes.c_size_t(len(_IN_ROOT))
            if (fd := int(libc.syscall(_OPENAT2, start, name, _IN_ROOT, size))) >= 0:
                return fd
            if ctypes.get_errno() == errno.ENOENT:
                raise OSError(errno.ENOENT, "")
        return os.open(name, _PLACE, dir_fd=start)
    finally:
        os.close(start)


def reach_or_folder(
    pid: int, folder: int, name: bytes, as_missing: bool
) -> tuple[int, bytes | None]:
    """For a missing one, the descriptor is its folder's, and comes with the name in that."""
    try:
        if not as_missing:
            return _reach(pid, folder, name), None
    except FileNotFoundError:
        pass
    above, slash, last = (name.rstrip(b"/") or name[:1]).rpartition(b"/")
    return _reach(pid, folder, above or slash or b"."), last


def path_of(pid: int, fd: int, status: os.stat_result, last: bytes) -> bytes:
    try:
        real = os.readlink(b"/proc/self/fd/%d" % fd)
    except OSError as error:
        raise OSError(errno.EOVERFLOW, "") if error.errno == errno.ENAMETOOLONG else error from None
    if not real.startswith(b"/") or real.startswith((b"/proc/", b"/sys/")):
        raise OSError(errno.ENOENT, "")
    try:
        is_ours = os.path.samestat(os.stat(real), status)
    except OSError:
        is_ours = False
    root = b"" if is_ours or not status.st_nlink else b"/proc/%d/root" % pid
    if root and (real + b"/").startswith((top := os.readlink(root)) + b"/"):
        root, real = b"", root + real[len(top) :]
    return root + (os.path.join(real, last) if last else real)

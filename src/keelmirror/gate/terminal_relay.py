"""Lending a terminal to a program that is started outside the gate, in another session.

Only the processes of a terminal's session can have it, and tmux gives each pane a session.
So the program gets a new terminal, and this process copies between the two.
"""

from __future__ import annotations

import _thread
import fcntl
import os
import select
import signal
import termios
import tty
from contextlib import suppress

_BLOCK, _PAUSE = 1 << 14, 0.2


class Relay:
    def __init__(self) -> None:
        """Raises OSError if this process has no terminal."""
        self._own = os.open("/dev/tty", os.O_RDWR)
        self._master, self.terminal = os.openpty()
        self._settings, self._is_raw = termios.tcgetattr(self._own), False
        termios.tcsetattr(self.terminal, termios.TCSANOW, self._settings)
        self._resize()
        self._ending, self._end = os.pipe()
        self._copying = _thread.allocate_lock()

    def in_place_of(self, fd: int) -> int:
        """The new terminal for a descriptor of the old one."""
        with suppress(OSError):
            os.tcgetpgrp(fd)
            return self.terminal
        return fd

    def start(self) -> None:
        self._copying.acquire()
        _thread.start_new_thread(self._copy, ())

    def finish(self) -> None:
        """Once all that the program has written is shown."""
        os.close(self._end)
        with self._copying, suppress(termios.error):
            if self._is_raw:
                termios.tcsetattr(self._own, termios.TCSADRAIN, self._settings)

    def _copy(self) -> None:
        """A job in the background leaves the keyboard to others."""
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        try:
            while True:
                is_in_front = os.tcgetpgrp(self._own) == os.getpgrp()
                if is_in_front and not self._is_raw:
                    tty.setraw(self._own, termios.TCSANOW)
                    raw = termios.tcgetattr(self._own)
                    raw[tty.OFLAG] = self._settings[tty.OFLAG]  # for the rest of a pipeline
                    termios.tcsetattr(self._own, termios.TCSANOW, raw)
                self._is_raw = is_in_front
                self._resize()
                watched = [self._master, self._ending, *[self._own] * is_in_front]
                ready = select.select(watched, [], [], _PAUSE)[0]
                if self._master in ready:
                    _write(self._own, os.read(self._master, _BLOCK))
                elif self._ending in ready:
                    return
                if self._own in ready:
                    _write(self._master, os.read(self._own, _BLOCK))
        except (OSError, termios.error):  # the terminal was closed
            return
        finally:
            self._copying.release()

    def _resize(self) -> None:
        size = fcntl.ioctl(self._own, termios.TIOCGWINSZ, bytes(8))
        fcntl.ioctl(self._master, termios.TIOCSWINSZ, size)


def _write(fd: int, data: bytes) -> None:
    while data:
        data = data[os.write(fd, data) :]

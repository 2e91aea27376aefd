"""What the gate's loop asks of its judge.

The judge lives in the gate's own process, which is not below the gate, so it may open any file.
Several threads call it at once, and the process that a call is about waits meanwhile. If a question
raises, the file is denied and the command is told why.

Paths are absolute and have no symbolic links. One in another mount namespace, which the gate cannot
reach by that name, starts with `/proc/PID/root`. A `pid` may be the id of a thread.
"""

from __future__ import annotations

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Sequence
    from typing import Protocol
else:  # every command waits for this file, and typing is slow to import
    Protocol = object


class Judge(Protocol):
    # A regular file with one of these bytes at that offset, within its first 512, is an archive.
    magics: Sequence[tuple[int, bytes]]
    # Patterns as in `marks`. `level_is_clean` need be asked only about a folder that is `named`
    # so, or has a name in it that is `held`. `made` hears at least of what fits `made_at`.
    named: Sequence[str]
    held: Sequence[str]
    made_at: Sequence[str]

    def level_is_clean(self, folder: str) -> bool | None:
        """Whether this folder by itself stands in the way of no file in it or below it.

        The table keeps a yes until `forget`, or until the folder has changed. None is a yes that
        it must not keep.
        """

    def folder_is_clean(self, folder: str) -> bool:
        """Whether every file directly in it may be read and run, archives aside. It is asked
        only if a folder on its path is not clean by itself.

        The loop remembers a yes until `forget`, or until the folder or one above it has changed.
        It looks for such a change after each exec, mkdir and rename below the gate.
        """

    def is_outside_packages(self, folder: str) -> bool:
        """Whether no package, allowed or not, lies in it or around it."""

    def may_open(self, path: str, pid: int) -> bool:
        """For each file that is opened for reading, or run, in a folder that is not clean.

        The file may be missing. Files that are only written, and folders, are never asked about.
        """

    def may_open_archive(self, path: str, fd: int, pid: int) -> bool:
        """Each time that an archive is opened, in any folder, and for the files that the judge has
        named to `table.ask_about_files_since`. `fd` is open only during the call.
        """

    def may_run_in(self, folder: str, pid: int) -> bool:
        """For each program that starts in a folder that is not clean, as an install script does."""

    def may_start(self, program: str, pid: int) -> bool:
        """For each program, before its own code runs. A denial at that point kills it."""

    def refusal_of_stream(self, digest: bytes, is_code: bool, pid: int) -> int:
        """For all that a downloader has written to a pipe: the exit code of a refusal, or 0."""

    def made(self, path: str, pid: int) -> bool:
        """A folder is about to be made there, or something moved there. That may yet fail.

        True if it need not hear of the packages that are laid in the same node_modules.
        """

    def moving(self, path: str, pid: int) -> None:
        """That is about to be renamed, which may yet fail."""

    def forget_verdicts(self) -> None:
        """Their deadline has passed."""

    def begin(self, argv: list[str], cwd: str, env: dict[str, str], pid: int) -> object:
        """A command starts: first the outermost, then each nested `keel run` or shim below it.

        `pid` is an ancestor of all its processes. Gives what `conclude` needs. Must not raise.
        """

    def conclude(self, command: object, code: int) -> tuple[int | None, list[str]]:
        """It has ended with that code, which is negative for a signal. Gives the exit code that
        takes the place of that one, if any, and the lines for standard error.

        Questions go on after the outermost command has ended, for as long as a daemon of it lives.
        """


class JudgeMaker(Protocol):
    """`gate.judge.make_judge`. The gate imports it while the launcher waits for the agent."""

    def __call__(self, env: dict[str, str], forget: Callable[[], None]) -> Judge:
        """`env` is the command's, whose KEEL_HOME has a running agent. Any thread may call `forget`
        when a stop arrives: no folder is then taken for clean until it has been asked about again.
        """

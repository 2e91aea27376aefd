"""A launcher with the real gate and a judge that goes by names, for the tests of the loop.

    python scripted.py built|plain COMMAND...

A folder with a file `STOPPED` is stopped, with all below it, and so is an archive with that word,
and a folder whose package.json or Cargo.toml is that word.
In the folder GATE_TEST, a link `orders/stop` stops its target, and `asked` gets the questions.
With GATE_LASTS, its verdicts last so many seconds. GATE_MARKS gives it the real patterns.
"""

import os
import shutil
import sys
import threading
import time
from pathlib import Path


def _is_marked(folder):
    described = (folder / it for it in ("package.json", "Cargo.toml"))
    return os.path.exists(folder / "STOPPED") or any(
        os.path.isfile(it) and it.read_text() == "STOPPED" for it in described
    )


class Judge:
    magics = ((0, b"PK"), (257, b"ustar"))
    named, held, made_at = ("/faulty", "/slow", "/good"), ("/STOPPED", "/Cargo.toml"), ("/new",)

    def __init__(self, env, forget):
        self._folder, self._denied = Path(env["GATE_TEST"]), []
        self._log = os.open(self._folder / "asked", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self._later, self._forget, self._lasts = set(), forget, env.get("GATE_LASTS")
        if "GATE_MARKS" in env:
            from keelmirror.gate import marks

            self.named, self.held, self.made_at = marks.NAMED, marks.HELD, marks.MADE_AT
        threading.Thread(target=self._listen, args=[forget], daemon=True).start()

    def _listen(self, forget):
        while not (order := self._folder / "orders/stop").exists():
            time.sleep(0.01)
        self._later.add(order.readlink())
        forget()
        order.unlink()

    def _note(self, *words):
        os.write(self._log, os.fsencode(" ".join(words) + "\n"))

    def _is_stopped(self, folder):
        above = Path(folder), *Path(folder).parents
        return any(it in self._later or _is_marked(it) for it in above)

    def _deny(self, path):
        self._denied.append(path)
        return False

    def level_is_clean(self, folder):
        return self.folder_is_clean(folder)

    def folder_is_clean(self, folder):
        from keelmirror.gate.table import clocks, table

        self._note("folder", folder)
        if self._lasts:
            table.end_within(float(self._lasts), clocks())
        if folder.endswith("/faulty"):
            raise RuntimeError("the judge is at fault")
        while folder.endswith("/slow") and not (self._folder / "go-on").exists():
            time.sleep(0.01)
        return not self._is_stopped(folder)

    def is_outside_packages(self, folder):
        return not self._is_stopped(folder)

    def may_open(self, path, pid):
        if path.endswith("/going"):  # as when it is taken out while the agent is asked
            os.unlink(path)
            return True
        return path.endswith("/description") or self._deny(path)

    def may_open_archive(self, path, fd, pid):
        self._note("archive", path)
        return b"STOPPED" not in os.pread(fd, 4096, 0) or self._deny(path)

    def may_run_in(self, folder, pid):
        return self._deny(folder)

    def may_start(self, program, pid):
        return not program.endswith("/bad-program") or self._deny(program)

    def made(self, path, pid):
        self._note("made", path)
        return True

    def forget_verdicts(self):
        self._note("expired", "")
        if (order := self._folder / "orders/unheard").exists():
            self._later.add(order.readlink())
        self._forget()

    def moving(self, path, pid):
        for folder, _, _ in os.walk(path):
            self._note("within", folder)
        self._note("moving", path)

    def begin(self, argv, cwd, env, pid):
        return len(self._denied)

    def conclude(self, command, code):
        from keelmirror.gate.table import built

        self._note("paused", str(built.progress()[0]))
        denied = self._denied[command:] if code > 0 or code == -9 else []
        return 3 if denied else None, [f"refused {it}" for it in denied]


def main(loop, *argv):
    if loop == "plain":
        sys.modules["keelmirror.gate._loop"] = None
    else:
        import keelmirror.gate._loop  # noqa: F401
    from keelmirror.gate import below, launching, starting

    outer = below.join()
    gate = launching.Joined(outer) if outer else launching.Outermost(lambda: Judge)
    try:
        code = gate.run(shutil.which(argv[0]), [*argv], starting.first_environment(), lambda: None)
    except launching.GateRefused as stop:
        print(*stop.args[1], sep="\n", file=sys.stderr)
        return stop.args[0]
    except OSError:
        code = 126
    refused, lines = gate.conclude(code)
    gate.close()
    sys.stderr.buffer.write(os.fsencode("".join(f"{it}\n" for it in lines)))
    sys.stderr.flush()
    return starting.end_as(code if refused is None else refused)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

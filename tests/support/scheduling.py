"""Which worker runs which test, under `--dist loadgroup`. See journal/quicker-ci.md.

A worker stays with a file until that has no test left, so the file's shared clusters start once,
and not on every worker. It then goes where the most seconds are left for each worker.
The seconds are from tests/durations.json. Old figures only make a run longer.
"""

import json
from collections import Counter, defaultdict, deque
from pathlib import Path

from xdist.scheduler import LoadGroupScheduling

DURATIONS = Path(__file__).parents[1] / "durations.json"
UNKNOWN_SECONDS = 5  # for each test of a new file
SLOWEST_FILES = 15


def file_of(test):
    return test.partition("::")[0]


class ByFile(LoadGroupScheduling):
    """A unit is xdist's: one test, or a whole `xdist_group`."""

    def __init__(self, config, log):
        super().__init__(config, log)
        self._seconds = json.loads(DURATIONS.read_text())
        self._units = {}  # by file: those of the work queue
        self._places = {}  # by worker: the file of its last unit

    def _assign_work_unit(self, node):
        if sum(map(len, self._units.values())) != len(self.workqueue):  # or a worker has crashed
            self._units = defaultdict(deque)
            for unit, tests in self.workqueue.items():
                self._units[file_of(next(iter(tests)))].append(unit)
        if not self._units.get(self._places.get(node)):
            self._places[node] = self._neediest_file()
        self.workqueue.move_to_end(self._units[self._places[node]].popleft(), last=False)
        super()._assign_work_unit(node)

    def _neediest_file(self):
        sizes, workers = Counter(map(file_of, self.collection)), Counter(self._places.values())

        def seconds_left(file):
            each = self._seconds[file] / sizes[file] if file in self._seconds else UNKNOWN_SECONDS
            return each * sum(len(self.workqueue[unit]) for unit in self._units[file])

        waiting = (file for file, units in self._units.items() if units)
        return max(waiting, key=lambda file: seconds_left(file) / (workers[file] + 1))


class FileTimes:
    """A plug-in that prints the slowest files, and saves all files' times if asked to."""

    def __init__(self):
        self._seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self._seconds[file_of(report.nodeid)] += report.duration

    def pytest_terminal_summary(self, terminalreporter, config):
        if config.getoption("--durations"):
            terminalreporter.section(f"slowest files, of {self._seconds.total():.0f}s in all")
            for file, seconds in self._seconds.most_common(SLOWEST_FILES):
                terminalreporter.line(f"{seconds:.0f}s {file}")
        if config.getoption("--save-durations"):
            rounded = {file: round(seconds) for file, seconds in sorted(self._seconds.items())}
            DURATIONS.write_text(json.dumps(rounded, indent=0) + "\n")

"""What every process of the harness on one machine starts from."""

from collections.abc import Iterable
from functools import cached_property
from pathlib import Path

import msgspec

from bench.history import Line
from bench.notes import Recorder
from bench.replay.layout import CLUSTER, Layout
from bench.replay.plan import Plan
from bench.replay.schedule import RunClock
from bench.workload import Fault, read_json
from keelmirror.cluster.deployment import Deployment
from keelmirror.config import ClientConfig


class Job(msgspec.Struct, frozen=True):
    """The arguments of one process."""

    layout: str
    machine: str
    data: str  # the nodes' data, the clients' homes and a copy of the configurations
    out: str
    workload: str
    since: float = 0  # after a power cut, the events before this time are past
    part: int = 0
    parts: int = 1
    homes: str = ""  # where clients keep their data, if not in `data`
    cores: tuple[int, ...] = ()  # if not those that it starts with
    agent_cores: tuple[int, ...] = ()  # for the process that a load process starts
    line: int = -1  # that process's descriptor for its orders


class Machine:
    def __init__(self, job: Job) -> None:
        self.job, self.data = job, Path(job.data)
        self.layout = read_json(Path(job.layout), Layout)
        self.share = self.layout.share(job.machine)
        self.schedule = self.layout.schedule(job.machine)
        self.data.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.homes = Path(job.homes or job.data, "homes")
        self.clock = RunClock(self.data)
        self.recorder = Recorder(Path(job.out))

    @cached_property
    def plan(self) -> Plan:
        return Plan(Path(self.job.layout).parent)

    @cached_property
    def deployment(self) -> Deployment:
        return Deployment(self.data / CLUSTER)

    @cached_property
    def _client_config(self) -> ClientConfig:
        return self.deployment.client_config()

    def client_config(self, usual: int, *, only: bool = False) -> ClientConfig:
        """For the region of a mirror, in which the client picks its own; or for `only` that one."""
        mirrors = self._client_config.mirrors
        own = mirrors[usual % len(mirrors)]
        return msgspec.structs.replace(
            self._client_config, mirrors=(own,) if only else mirrors, region=own.region
        )

    def settings_of(self, client: int) -> ClientConfig:
        """Where regions lie apart, a client has to find its own, as with the default settings."""
        usual = client % self.layout.manifest.mirrors
        if self.layout.manifest.one_address:
            return self.client_config(usual, only=True)
        return self._client_config if self.layout.setup.distance else self.client_config(usual)

    @property
    def regions(self) -> list[int]:
        """The simulated ones that have clients."""
        return sorted({*map(self.layout.manifest.region_of, self.share.clients)})

    def own_clients(self) -> list[int]:
        """This process's. Where regions lie apart, they take the processes in turn."""
        clients, part, parts = self.share.clients, self.job.part, self.job.parts
        if self.layout.setup.distance:
            count, region = len(self.regions), self.regions[part % len(self.regions)]
            clients = [it for it in clients if self.layout.manifest.region_of(it) == region]
            part, parts = part // count, parts // count
        return clients[part::parts]

    def faults_of(self, role: str, indexes: Iterable[int]) -> dict[int, Fault]:
        among = set(indexes)
        return {
            number: fault
            for number, fault in self.layout.faults.items()
            if fault.role == role and fault.index in among and fault.at >= self.job.since
        }

    def record_fault(self, number: int, fault: Fault, began: float) -> None:
        late = round(began - fault.at, 4)
        self.recorder.add(
            Line(number, "fault", fault.at, self.clock.now(), outcome="applied", late=late)
        )

    @staticmethod
    def say_ready() -> None:
        print("ready", flush=True)

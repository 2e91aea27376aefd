"""Counting machines by their software, in a size that does not grow with their number."""

from collections.abc import Iterable
from hashlib import blake2b
from typing import ClassVar

from keelmirror.verify.leaves import Packed

CENSUS = "/v1/census"  # GET; Census
TOKEN_CENSUS = CENSUS + "/token"  # GET, with ?name=; a TokenCensus of that one
MACHINE_NAMES = CENSUS + "/names"  # POST; MachineNames, both ways
OLDEST_CLIENT_SETTING = "oldest-client"  # the first release that may install, or null
SAMPLE = 512
HASHES = 1 << 64

Sample = dict[int, int]  # when each machine was last seen, by the hash of its name


def machine_hash(name: str) -> int:
    return int.from_bytes(blake2b(name.encode(), digest_size=8).digest())


class MachineNames(Packed, frozen=True):
    """By their hashes. To ask, send empty names."""

    names: dict[int, str]

    def verified(self) -> dict[int, str]:
        return {key: name for key, name in self.names.items() if machine_hash(name) == key}


class Census(Packed, frozen=True):
    """For each release, the machines with the lowest hashes. Those of any mirrors can be joined."""

    MOST_SAMPLES: ClassVar[int] = 16
    samples: dict[str, Sample] = {}

    def note(self, software: str, machine: int, seen: int) -> None:
        if software not in self.samples and len(self.samples) >= self.MOST_SAMPLES:
            return
        sample = self.samples.setdefault(software, {})
        sample[machine] = max(seen, sample.get(machine, 0))
        if len(sample) >= 2 * SAMPLE:
            self.samples[software] = dict(sorted(sample.items())[:SAMPLE])

    @classmethod
    def join(cls, parts: Iterable["Census"]) -> "Census":
        whole = cls()
        for part in parts:
            for software, sample in part.samples.items():
                for machine, seen in sample.items():
                    whole.note(software, machine, seen)
        return cls({name: dict(sorted(it.items())[:SAMPLE]) for name, it in whole.samples.items()})

    def counts(self) -> dict[str, int]:
        """Of a joined census: exact below SAMPLE, and an estimate above.

        A machine counts for each release that it had, since its users may have different ones.
        """
        return {
            software: len(sample) * HASHES // max(sample) if len(sample) >= SAMPLE else len(sample)
            for software, sample in sorted(self.samples.items())
            if sample
        }


class TokenCensus(Census, frozen=True):
    """The same by the names of tokens, which callers cannot make up."""

    MOST_SAMPLES: ClassVar[int] = 10_000

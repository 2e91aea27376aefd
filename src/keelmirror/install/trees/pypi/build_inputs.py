"""The packages that have made an environment's builds. A stop of one ends those builds."""

import os
from collections.abc import Collection, Mapping, Sequence

from keelmirror.ecosystems.targets import Target
from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.pypi.environments import Distribution, VirtualEnvironment
from keelmirror.install.trees.receipts import RECEIPTS_KEPT, lasting_path
from keelmirror.toolchains.pypi.scan.holdings import BUILT_BELOW_GATE
from keelmirror.toolchains.records import fingerprint, load_record, save_record

_Inputs = dict[bytes, list[Target]]  # by the fingerprint of a build's RECORD


class BuildInputs:
    """keel knows the requirements of its own builds. It cannot tell those of an installer's, nor
    what an sdist downloads, as Cargo does. For those, all counts that has come through `keel run`.
    """

    def __init__(self, request: InstallRequest, environment: VirtualEnvironment) -> None:
        self._home, self._began, self._environment = request.home, request.began, environment
        self._path = lasting_path(request, environment.root / "builds")
        self._known = load_record(self._path, _Inputs) or {}
        installed = environment.installed.values() if self._known else ()
        keys = {it.name: _key(it) for it in installed}
        self.by_name = {name: self._known[it] for name, it in keys.items() if it in self._known}
        self._at_first = {keys[name]: it for name, it in self.by_name.items()}

    def note(self, requirements: Mapping[str, Sequence[Target]], unsure: Collection[str]) -> None:
        """Of the builds that have just been installed, by name.

        Those that they have replaced stay known, since the install may yet be undone.
        """
        from keelmirror.install.served import available_to

        others = available_to(self._home, self._began) if unsure else []
        known, self._known = self._known, dict(self._at_first)
        for it in self._environment.distributions():
            if it.name in requirements or it.name in unsure:
                inputs = {*requirements.get(it.name, ()), *(others if it.name in unsure else ())}
                self._known[_key(it)] = [*inputs]
            elif (key := _key(it)) in known:
                self._known[key] = known[key]
        save_record(self._path, self._known, RECEIPTS_KEPT, sync=True)

    def note_installers(self, names: Collection[str], renewed: Collection[str]) -> None:
        """Once it has run for these, and for what they need. It has left alone those that are
        known, unless they were `renewed`.
        """
        found = (
            it for it in self._environment.distributions() if it.name in names or _is_build(it)
        )
        builds = (it for it in found if '.whl"' not in it.read("direct_url.json"))
        if new := [it.name for it in builds if it.name in renewed or _key(it) not in self._known]:
            self.note({}, new)


def _key(package: Distribution) -> bytes:
    return fingerprint(package.read("RECORD").encode(errors="surrogateescape"))


def _is_build(package: Distribution) -> bool:
    is_marked = os.path.exists(f"{package.folder}/{BUILT_BELOW_GATE}")
    return is_marked or bool(package.read("direct_url.json"))

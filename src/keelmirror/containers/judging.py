"""Which stored images are stopped, given what the catalog says of their digests."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from keelmirror.containers.image import Image
from keelmirror.ecosystems.linked import LayerStop
from keelmirror.errors import Refusal
from keelmirror.trust.tokens import is_among


@dataclass
class Answers:
    """By digest."""

    stops: dict[str, Refusal] = field(default_factory=dict)
    allowed: set[str] = field(default_factory=set)  # in a repository that an image is named for
    # Of configurations: the stop of an image in the catalog that has it.
    former: dict[str, Refusal] = field(default_factory=dict)
    # Likewise, of all an image's layers. A conversion keeps those, and not its configuration.
    of_layers: dict[frozenset[str], Refusal] = field(default_factory=dict)
    of_unpacked: list[LayerStop] = field(default_factory=list)
    # Of manifests and configurations: their images' repositories, as FORMAT/NAME.
    repositories: dict[str, set[str]] = field(default_factory=dict)

    def of_layer(self, image: Image) -> Refusal | None:
        for stop, names in (it for it in self.of_unpacked if it.refusal.package in image.layers):
            digests = image.config, *image.manifests
            own = (it for digest in digests for it in self.repositories.get(digest, ()))
            if any(is_among(it, names) for it in ("", *own)):  # one with no name is among "*"
                return stop
        return None

    def of_converted(self, image: Image) -> Refusal | None:
        same = (it for it in self.of_layers if len(it) == len({*image.layers}))
        return next((self.of_layers[it] for it in same if it.issubset(image.blobs)), None)


class Images:
    """Some images, by their configurations and their layers."""

    def __init__(self, images: Iterable[Image]) -> None:
        self.all = list({it.key: it for it in images}.values())
        self._by_config = defaultdict[str, list[Image]](list)
        self._by_layers = defaultdict[tuple[str, ...], list[Image]](list)
        for image in (it for it in self.all if it.config):
            self._by_config[image.config].append(image)
            self._by_layers[tuple(image.layers)].append(image)

    def alike(self, image: Image) -> list[Image]:
        """Pushing and saving write other manifests for an image, and keep its configuration."""
        return self._by_config.get(image.config) or [image]

    def bases(self, image: Image) -> list[list[Image]]:
        """Those that it is built on, in groups, the nearest first."""
        image = max(self.alike(image), key=lambda it: it.depth)
        starts = (tuple(image.layers[:count]) for count in range(len(image.layers), 0, -1))
        return image.bases_among([it for each in starts for it in self._by_layers.get(each, ())])

    def related(self, image: Image) -> set[Image]:
        """All that its verdict rests on."""
        bases = (it for each in self.bases(image) for it in each)
        return {it for each in (image, *bases) for it in self.alike(each)}

    def is_listed(self, image: Image, answers: Answers) -> bool:
        alike = self.alike(image)
        return any(it in answers.allowed for each in alike for it in (each.config, *each.manifests))

    def stop_of(self, image: Image, answers: Answers) -> Refusal | None:
        return _own_stop(image, answers) or self.stop_of_contents(image, answers)

    def stop_of_contents(self, image: Image, answers: Answers) -> Refusal | None:
        """That of every image with its configuration. What the catalog allows is a fix, so it does
        not stop with its base, and nor does what is built on it.
        """
        if (stop := self._stop_of_alike(image, answers)) or self.is_listed(image, answers):
            return stop
        stop = answers.former.get(image.config)
        converted = answers.of_converted(image)
        for bases in () if stop else self.bases(image):
            if converted and bases[0].layers != image.layers:
                break
            bases = [it for it in bases if it.config != image.config]
            stops = [_own_stop(it, answers) or self._stop_of_alike(it, answers) for it in bases]
            if any(
                self.is_listed(it, answers) for it, no in zip(bases, stops, strict=True) if not no
            ):
                return None
            stops += [answers.former.get(it.config) or answers.of_converted(it) for it in bases]
            if stop := next(filter(None, stops), None):
                break
        stop = stop or converted
        # As a hold, since it ends if the catalog comes to allow this image.
        return stop and stop._replace(
            package=[*image.names, f"sha256:{image.config}"][0],
            state="held",
            reason=f"it has the layers of {stop.package}, which is {stop.state}: {stop.reason}",
            next_step="pull an allowed image, or build it again on one",
        )

    def _stop_of_alike(self, image: Image, answers: Answers) -> Refusal | None:
        digests = (it for each in self.alike(image) for it in each.own_digests)
        stops = *map(answers.stops.get, digests), *map(answers.of_layer, self.alike(image))
        return next(filter(None, stops), None)


def _own_stop(image: Image, answers: Answers) -> Refusal | None:
    """Podman keeps every index by which an image was pulled, and one that is allowed will do."""
    is_fixed = any(it in answers.allowed and it not in answers.stops for it in image.indexes)
    digests = image.own_digests if is_fixed else image.digests
    return next(filter(None, map(answers.stops.get, digests)), None)

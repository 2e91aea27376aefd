"""Finding layers by the digests of their unpacked forms, which are all that runtimes show."""

from collections import defaultdict

from keelmirror.catalog.view import View
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Setting, settings_prefix

UNPACKED = "unpacked"  # the settings with each layer's unpacked digest, by its own in hex


async def layers_by_diff_id(view: View) -> dict[bytes, list[bytes]]:
    """It reads the whole record."""
    layers, pace = defaultdict[bytes, list[bytes]](list), TimeSlicer()
    for _, leaf in view.leaves(settings_prefix(UNPACKED)):
        if type(leaf) is Setting and leaf.group == UNPACKED and leaf.value and len(leaf.name) == 64:
            layers[leaf.value].append(bytes.fromhex(leaf.name))
        if pace.due():
            await pace.rest()
    return dict(layers)

"""A revocation takes no image's layer for an artifact's only file."""

import json

import pytest

from tests.images.test_copies import CHART, manifest
from tests.support.images import CONFIG, Content, image, layer


@pytest.mark.parametrize("extra", [{}, {"layers": 1}, {"author": "\ud800"}])
def test_an_image_with_an_odd_configuration_leaves_its_only_layer(agent, new_repository, extra):
    ours, theirs, base = new_repository(), new_repository(), layer()
    other = theirs.push(image(base, layer()))
    settings = json.loads(image(base).within[0].data) | extra
    odd = ours.push(manifest(Content(CONFIG, json.dumps(settings).encode()), base))
    agent.revoke(odd.digest)
    assert theirs.has_whole(other) and not ours.served(odd)


def test_an_artifact_whose_settings_are_not_json_takes_its_copy_along(agent, new_repository):
    first, second, parts = new_repository(), new_repository(), (Content(CHART, b"a: 1"), layer())
    original, copy = first.push(manifest(*parts)), second.push(manifest(*parts))
    agent.revoke(original.digest)
    assert not second.served(copy)

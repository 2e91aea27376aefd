"""Intake answers by the catalog as it is, whatever it answered a moment ago."""

from tests.images.test_pull_through import agent, hub, ours, theirs  # noqa: F401  # fixtures
from tests.support.images import image, layer


def test_a_layer_that_was_just_refused_comes_with_the_fix(agent, theirs, ours):  # noqa: F811
    bad, fixed = image(base := layer(), layer()), image(base)
    theirs.push(bad, "v1")
    theirs.push(fixed, "v2")
    assert ours.get("manifests/v1").status == 200 and ours.has_whole(bad)
    agent.revoke(f"{ours}@v1", reason="mines coins")
    assert ours.get(base.path).status in (403, 404)
    assert ours.get("manifests/v2").body == fixed.data
    assert ours.get(base.path).body == base.data

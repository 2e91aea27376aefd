"""Open bugs of restores."""

import pytest

from tests.cluster.test_separate_restores import posts_to_the_originals_webhook
from tests.support.known_bugs import expect_fixed


@pytest.mark.known_bug("authority-cut-off-trial-posts-to-webhooks")
def test_a_trial_that_cannot_reach_the_original_leaves_its_webhooks_alone(make_cluster, tmp_path):
    posts = posts_to_the_originals_webhook(make_cluster(mirrors=1), tmp_path, beside=False)
    expect_fixed(not posts, "the copy has posted to the original's webhook")

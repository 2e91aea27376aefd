"""Open bugs of feeds."""

import json

import pytest

from keelmirror.intake import osv
from tests.support.known_bugs import expect_fixed
from tests.support.upstream import advisory


@pytest.mark.known_bug("intake-feed-pages-are-not-followed")
def test_a_first_page_is_not_taken_for_the_whole_feed():
    page = {"vulns": [advisory("MAL-1", "npm", "bad", ["1.0.0"])]}
    whole, first = (json.dumps(page | it).encode() for it in ({}, {"next_page_token": "x"}))
    expect_fixed(osv.read_json(whole) != osv.read_json(first), "its token is passed over")

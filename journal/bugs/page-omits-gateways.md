# page-omits-gateways

An independent tester found it. The incident page showed no gateway, and no warning for a dead one.

A replica's monitor did not ask mirrors for the gateways' heartbeats, as `keel status` does. It does now, so webhooks tell of a dead gateway too. That is one more small request to each mirror for each look.

Test: `test_a_gateway_is_shown_and_so_is_its_silence` in `tests/incident/test_page_claims.py`.

# restrict-gateway-passes-bundle

An independent tester found it. Through a gateway, a caller without the right got a package that bundles a restricted one.

Bundled packages were judged only by the gateway's own rights. The caller's are now checked too.

Test: `test_a_gateway_refuses_what_bundles_a_restricted_package` in `tests/cluster/test_restrict.py`.

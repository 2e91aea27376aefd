# access-device-login-lacks-pkce

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** `keel login --device` failed where the provider requires PKCE.
- **Cause:** Only the browser's flow sent a challenge.
- **Fix:** The replica sends one, and returns the verifier as a part of the device's code, so that any replica can trade it. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/signin/test_rules.py::test_a_devices_code_is_asked_for_with_pkce_and_any_replica_can_trade_it`
- **Cost:** During an upgrade, an old replica refuses a new one's code, and the person signs in again.
- **Attempt to break it:** An independent tester only read the change, and found nothing.

# access-person-confirms-own-revocation

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** One account confirmed its own revocation after its address changed in case, or to an alias.
- **Cause:** A proposer was known by a hash of the address alone.
- **Fix:** Grants name the account, and the leader notes which accounts have proposed. See [A second person](../what-the-leader-checks.md#a-second-person).
- **Test:** `tests/incident/test_second_person.py::test_an_account_is_one_person_under_any_address`
- **Cost:** An optional field of a grant and a group of settings, both of which 0.3.0 ignores.
- **Attempt to break it:** An independent tester signed two people in, revoked under the second-person rule and signed
  out, with the commands of this release and of 0.3.0 and with either leading, and found nothing. Aliases and repeated
  sign-ins were only read.

# access-job-rule-admits-every-repository

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Under a rule with only a `ref`, a stranger's CI job published the company's package.
- **Cause:** Any claim that was not all `*` counted as saying whose jobs are meant.
- **Fix:** A rule needs a claim that names an owner. A new one without is rejected, and a saved one admits nobody. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/signin/test_rules.py::test_a_new_rule_that_names_no_owner_is_rejected`
- **Cost:** An issuer with unusual claims needs an exact `sub`.
- **Attempt to break it:** An independent tester only read the change. No rule that admits strangers was found, but one whose only owner is a domain, as in `email = "*@example.com"`, looks refused too.

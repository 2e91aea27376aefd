# access-one-clusters-key-signs-for-another

- **Found by:** an independent tester
- **How it showed:** Two rules had one issuer and different keys. A token of the partner's cluster read under the company's rule.
- **Cause:** The leader pooled keys by issuer, and nodes then tried every rule of that issuer. One rule with `keys` also stopped discovery for the others.
- **Fix:** Nodes keep keys by rule, and take a rule's `keys` from the rule itself. The leader saves only discovered keys ([design](../whose-word-admits-a-caller.md)).
- **Cost:** A rule can no longer borrow another rule's `keys`. Speed not measured.
- **Test:** tests/signin/test_reading.py::test_a_rules_keys_admit_only_that_rules_jobs
- **Attempt to break:** An independent tester tried it, and it held.

# policy-ended-hold-stops-installed-code-in-outage

An independent tester found it. A person's hold ended while the policy still objected to the package. In the next outage the machine refused the installed copy for the ended hold.

The machine's record of stops skipped a verdict of the policy, and so neither replaced nor cleared the old stop. Such a verdict now clears it, also when the agent asks whether holds have ended.

Test: `test_a_hold_that_has_ended_is_forgotten_although_the_policy_objects` in `tests/policy/test_faults.py`.

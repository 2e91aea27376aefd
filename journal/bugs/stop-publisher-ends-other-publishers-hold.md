# stop-publisher-ends-other-publishers-hold

An independent tester found it. A second publisher's `keel hold` of a held version said "Held" and saved nothing, so the first one's `keel release` freed the version.

`take` kept the old hold whenever it was someone else's. Now every hold joins the one that stands, through the same `joined` as a hold with the scope `revoke`: the reason is added, the hold is dated anew, and the pseudonym goes.
The same mistake let a release that was under way end a publisher's later hold. The cost is that a hold of two publishers takes the scope `revoke` to end.

Tests: `test_neither_of_two_publishers_ends_the_hold_that_they_share` and the one after it, in `tests/authority/test_restricting.py`.

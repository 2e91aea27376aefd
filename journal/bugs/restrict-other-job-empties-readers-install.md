# restrict-other-job-empties-readers-install

An independent tester found it. While a job without the right shared an agent with a reader, the agent took the restricted package out of the installers' caches in the middle of the reader's install.

A restriction posed as a hold. Verdicts and refusals now have `is_restricted`. What one client may not read is judged by those of the other running commands, and leaves the caches only if none may read it.
Never evicting would have left a revoked, restricted package in the caches, since a client without the right cannot see the revocation. The store is no longer erased for a restriction,
and in an outage another caller's restriction does not deny installed code to a reader.

Test: `test_a_shared_installers_cache_keeps_a_package_while_any_of_its_users_may_read_it` in `tests/cluster/test_restrict.py`.

# restrict-optional-step-fails-open-work

An independent tester found it. A refusal of an optional step failed valid work on open names. Three such steps were found.

A push that tried to mount a layer from a restricted repository now uploads it. npm's audit answers for the other packages. Go's question whether a folder of an open module is a module of its own gets 404.

Tests: `test_a_publisher_pushes_and_deploys_what_it_may_not_read` and the two after it, in `tests/cluster/test_restrict.py`.

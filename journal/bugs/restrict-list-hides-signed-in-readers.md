# restrict-list-hides-signed-in-readers

An independent tester found it. `keel restrict` said "only admins" of a prefix that a group or a job could read.

It looked only at issued tokens, and now lists the sign-in rules too.

Test: `test_a_sign_ins_rights_count_beside_the_machines` in `tests/signin/test_own_installs.py`.

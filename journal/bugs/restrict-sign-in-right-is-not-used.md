# restrict-sign-in-right-is-not-used

An independent tester found it. After `keel login` beside a client.toml, installs and the look-up of ranges ignored the person's right to read. `keel who` then left a range out of a `complete` answer.

Using the sign-in in place of the machine's token would have taken away the rights that `--allow client` gives. So a client now shows both, and a node adds up their rights to read. A mirror of 0.6.0 ignores the second.
A range that cannot be resolved makes the answer incomplete, with exit 3.

Test: `test_a_sign_ins_rights_count_beside_the_machines` in `tests/signin/test_own_installs.py`.

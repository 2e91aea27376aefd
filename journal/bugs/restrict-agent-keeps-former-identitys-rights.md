# restrict-agent-keeps-former-identitys-rights

An independent tester found it. When a runner's next job replaced the token in `KEEL_IDENTITY_FILE`, the agent went on answering by the former job's rights until the next write.

Listings and the gate's verdicts were kept by the catalog's version alone, and the rights themselves for 5 s. Now `Rights.asker` names the identity that is shown, and rights and verdicts last only while it stays the same.
A kept listing is given only after the rights are checked, and a refusal for lack of them is not kept. It costs one read of the identity's file for each question, while anything is restricted.

Test: `test_a_job_has_none_of_the_rights_of_the_one_whose_identity_it_replaces` in `tests/signin/test_overlapping_jobs.py`.

# who-after-stop-exits-1-in-an-outage

The check of the promises found it. With no node in reach, `keel who --after-stop` exited 1, and its other forms 6.

It reads the audit log first, whose failure had the general code. It now exits 6 too.

Test: `test_with_no_node_in_reach_each_form_of_the_question_is_unavailable` in `tests/incident/test_who_installed.py`.

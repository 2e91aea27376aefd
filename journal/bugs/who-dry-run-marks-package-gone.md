# who-dry-run-marks-package-gone

An independent tester found it. After any installer's `--dry-run`, `keel who --installed` showed every package of that tree as gone.

The report called the tree whole, although nobody had read it. Now a tree is whole only if the gate has read it, or the reporter reads it itself, as it does without a gate.

Test: `test_a_dry_run_makes_nothing_gone` in `tests/incident/test_who_installed.py`.

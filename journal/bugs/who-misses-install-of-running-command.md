# who-misses-install-of-running-command

An independent tester found it. A script that installed from a cache in another folder, and then went on serving, was not on record until it ended.

The report of a running command read only the project of its first folder, every 20 s. It now looks every 2 s at the dates of all trees that the gate has seen an installer start for, and reads them when they have changed.

Test: `test_a_script_that_has_installed_in_another_folder_is_reported_while_it_runs` in `tests/installers/test_reports.py`.

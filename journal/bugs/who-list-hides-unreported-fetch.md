# who-list-hides-unreported-fetch

An independent tester found it. A machine's download of one package was hidden by its report of another on the same list, and the answer was `complete`.

Sets of machines were subtracted. Now each download needs that machine's report of the same release, also where the target is a whole project. The gap names the packages.

Test: `test_a_machines_report_of_one_package_does_not_hide_its_download_of_another` in `tests/incident/test_who_installed.py`.

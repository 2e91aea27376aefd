# page-open-tab-keeps-restricted-package

An independent tester found it. A tab of the incident page kept showing a package after it was restricted, and called a revoked version of it allowed.

An answer stayed whenever its renewal failed. It now goes on a 403. After any other failure, or 15 s without a renewal, the page calls nothing allowed.

Test: `test_an_open_tab_drops_a_package_that_has_been_restricted` in `tests/incident/test_page_claims.py`.

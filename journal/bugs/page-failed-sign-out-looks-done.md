# page-failed-sign-out-looks-done

An independent tester found it. A sign-out that the cluster could not save showed the sign-in form and no message, and the token went on working.

The request's result was ignored. Both pages now say that the token may still work, and keep trying while the tab is open.

Test: `test_a_sign_out_that_fails_says_so_and_goes_on_trying` in `tests/gateway/test_page.py`.

# check-passes-computed-pins-of-setup-py

- **Found by:** an independent tester.
- **How it showed:** `keel check` exited 0 for a `setup.py` that put a revoked pin together from parts. So it did for `%(v)s` in `setup.cfg`, and for `npm:/name@1.0.0/` in `deno.json`.
- **Cause:** Each piece of text was read alone.
- **Fix:** The pieces of an f-string, a sum, a format or a join are put together, with a hole for each unknown part. A pin with a hole in its name or version makes the file unread. The other two forms are read too.
- **Test:** tests/install/test_check_agrees.py::test_a_pin_that_a_program_puts_together_is_unread
- **Cost:** A text such as `f"{a}=={b}"` that is no requirement makes the check incomplete too.

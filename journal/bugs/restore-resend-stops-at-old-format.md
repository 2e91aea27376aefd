# restore-resend-stops-at-old-format

- **Found by:** an independent tester
- **How it showed:** After a restore of a backup from before `finish-upgrade`, `keel admin resend` sent no withdrawal, and did not say to run it again.
- **Cause:** All tokens went in one write, which a token with `--read` had rejected.
- **Fix:** Tokens, withdrawals, settings and restrictions are sent apart, a rejection stops none of the others, and the message says to run it again.
- **Test:** tests/migration/test_finishing.py::test_resend_withdraws_tokens_in_a_backup_from_before_it

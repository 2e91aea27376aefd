# run-late-outage-takes-out-earlier-install

- **Found by:** an independent tester.
- **How it showed:** `keel run -- sh -c "/usr/bin/npm install && npm test"` installed with fresh metadata. An outage during the tests then took every package out, with exit 4.
- **Cause:** An installer that is started by its path has no launcher, so what it had laid was judged only at the command's end.
- **Fix:** The gate follows that process. Once it has ended, its packages are judged before the next program starts, or else within a second. If all are clear, a later outage spares those that have not changed.
  Sparing whatever is older than the outage would have been shorter, but nobody would have checked those packages' origin.
- **Also:** The answers at a command's end are only about some packages of a folder. They were kept for a moment, in which a running program could have been judged by them. They are no longer kept.
- **Cost:** One more such judgement for each install by path that is not the command's last step. It was not timed. An installer that keel does not know is still judged only at the end.
- **Test:** `test_an_outage_after_an_install_has_ended_takes_out_nothing` in tests/installers/test_outages.py.

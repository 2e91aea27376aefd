# authority-long-publish-fails-half-way

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A rival took the name of the last of 6,001 files during the upload. The publish exited 1, with
  6,000 published.
- **Cause:** The command saved 2,000 files at a time, and the leader let other writes in between the parts of one.
- **Fix:** A publish is one write, and the leader reserves its projects until the last part
  ([design](../whole-publishes.md)).
- **Test:** tests/authority/test_whole_publishes.py. `test_a_rival_during_the_upload_leaves_nothing_published` and
  `test_a_name_that_is_taken_rejects_the_first_parts_too` were seen to fail without the fix. The others need the
  reservation to run at all.
- **Cost:** 40,000 files took 12.6 s instead of 10.9 s, in one run each. One call takes at most 200,000 files. Publishes
  to the same projects wait, for up to 60 s after an interruption.
- **Attempt to break it:** An independent tester killed the command, the leader, both or a follower, and paused the leader,
  between the parts of 12,000 files. Revocations and other projects never waited. A revocation could
  [hang the resumed publish](authority-revocation-hangs-resumed-publish.md).

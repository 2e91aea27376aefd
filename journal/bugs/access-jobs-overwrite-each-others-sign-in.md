# access-jobs-overwrite-each-others-sign-in

- **Found by:** an independent tester.
- **How it showed:** Two overlapping jobs of one user, each with its own `KEEL_HOME`, ran `keel login`. The first one's `keel publish` then acted as the second job.
- **Cause:** Sign-ins were kept by user and cluster, and the latest was used.
- **Fix:** A file in a folder beside theirs says which token each `KEEL_HOME` got last, and commands use that one. A home without one uses the latest, as before, since a person may sign in once and work with several homes. Tokens stay out of `KEEL_HOME`, which is often saved as a cache. Sign-ins are saved in turn, under a lock of their folder.
- **Cost:** A home whose own sign-in has ended does not take another's, until a later `keel login` clears it, an hour after its end.
- **Test:** tests/signin/test_jobs.py::test_jobs_of_one_user_each_publish_as_themselves
- **Attempt to break:** An independent tester had eight jobs of one user sign in and publish at once under two rules, and none was refused. A later sign-in by 666948e4 in the same home is passed over.

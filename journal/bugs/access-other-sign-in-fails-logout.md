# access-other-sign-in-fails-logout

- **Found by:** an independent tester of the fixes to sign-in
- **How it showed:** With the mirrors down and a sign-in of another cluster on the machine, `keel logout` ended its
  token and then exited 1 with "cannot find the authority".
- **Cause:** To tell whose the other file is, it asked a mirror for the replicas.
- **Fix:** It goes by the replicas at which it has just signed out. With no sign-in of its own and no mirror it still
  exits 1, and says that it cannot tell.
- **Test:** tests/signin/test_ending.py::test_the_token_of_another_cluster_makes_no_logout_need_a_mirror
- **Cost:** None known.
- **Attempt to break it:** An independent tester repeated the case on real processes, and read the change for unread, expired and overlapping sign-ins. Nothing was found.

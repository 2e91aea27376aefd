# authority-many-lost-files-end-all-fetching

- **Found by:** an independent tester
- **How it showed:** Beside 52,000 lost wheels, a follower fetched no new file.
- **Cause:** Lost blobs filled the bounded set of missing ones, and nothing was fetched while that was full.
- **Fix:** Those that are marked as lost have a set of their own, and a fetch is always tried.
- **Cost:** A replica looks for 250 lost blobs a second, so with 200,000 it asks one mirror for all of them in 14 minutes or more.
- **Test:** tests/cluster/test_lost_bytes.py::test_lost_files_take_no_room_from_a_new_one_that_a_follower_has_missed
- **Attempt to break:** An independent tester only read it.

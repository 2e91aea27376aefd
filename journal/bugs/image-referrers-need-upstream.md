# image-referrers-need-upstream

- **Found by:** an independent tester
- **How it showed:** `oras cp -r` of an admitted image and its admitted signature failed while upstream was down.
- **Cause:** Only upstream was asked for referrers.
- **Fix:** In an outage the catalog answers, for an image with admitted referrers and for those referrers. Of any other it cannot say that there are none.
- **Cost:** One more lookup for a list.
- **Test:** tests/images/test_pull_through.py::test_pulled_referrers_outlast_an_outage_and_no_others_are_called_absent
- **Attempt to break:** None yet.

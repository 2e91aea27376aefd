# image-min-age-lists-what-it-refuses

- **Found by:** an independent tester
- **How it showed:** With `--min-age`, `helm pull --version ^1.0.0` chose a new chart from the list of tags, and was refused it.
- **Cause:** Upstream's list was passed on whatever the images' age.
- **Fix:** The list has only the tags that were pulled, and those whose image is old enough. Hiding alone would keep a chart young for good, since age counts from the first request. So listing resolves each new tag once, which starts its time.
- **Cost:** One `HEAD` for each tag of a repository that is listed. A tag that was never pulled and has moved since it was first listed can still be listed and refused.
- **Test:** tests/images/test_first_pulls.py::test_a_range_passes_over_a_chart_below_the_minimum_age

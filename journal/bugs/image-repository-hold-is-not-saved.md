# image-repository-hold-is-not-saved

- **Found by:** an independent tester
- **How it showed:** An unlisted image of a held repository started once the agent was down.
- **Cause:** The agent judged an image again only if a beat doubted one of its digests, and a hold doubts only listed ones.
- **Fix:** Unlisted images are judged again after any write, within half of `max-age`, as held ones are.
- **Cost:** Those lookups, at a random time on each machine; not measured.
- **Test:** tests/containers/test_derived.py::test_a_repositorys_hold_is_saved_for_an_image_that_the_catalog_lacks
- **Attempt to break:** None yet.

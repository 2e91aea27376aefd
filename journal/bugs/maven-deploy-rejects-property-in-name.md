# maven-deploy-rejects-property-in-name

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** A deploy of `core_${scala}` got 400.
- **Cause:** The POM was read without its parent's properties.
- **Fix:** The path is believed where the rest of the name fits. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_an_uploaded_poms_name_may_use_a_parents_property
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.

# image-advisory-stops-nothing

- **Found by:** a review of the specifications
- **How it showed:** A malware advisory on an image only raised an alert.
- **Cause:** Holds cover versions, which for images are digests, and records name tags too.
- **Fix:** Intake holds the digests, or the repository, that a record names. A tag is held as the image that the catalog has for it, and as any that upstream later gives, before that is admitted. An index's platforms are held once it has been read. A range of tags still gives an alert, since tags have no order.
- **Test:** tests/images/test_advisories.py

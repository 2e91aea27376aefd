# page-hold-of-index-spares-platforms

- **Found by:** an independent tester
- **How it showed:** The page called an unpulled index held, and its platforms could still be pulled by digest. It could not hold a tag that nobody had pulled.
- **Cause:** The page wrote the stop as it was. Only the command had intake read the image.
- **Fix:** For images and digests the page calls the command's own `images_meant` and `save_stops`. If upstream cannot be read, it says that the hold is not complete.
- **Cost:** Such a hold waits for upstream, for up to 10 s after it is saved.
- **Test:** tests/images/test_page_holds.py

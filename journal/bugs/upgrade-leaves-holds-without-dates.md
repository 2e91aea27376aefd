# upgrade-leaves-holds-without-dates

- **Found by:** an independent tester
- **How it showed:** With intake upgraded first, earlier holds never got their dates, so an older record could still end them.
- **Cause:** Intake had compared its records at format 4, and had no cause to do so again.
- **Fix:** It compares them all once the catalog reaches format 5.
- **Cost:** Admissions wait while those holds are written again, once. Not measured.
- **Test:** Only the tester's script so far, which passes.
- **Attempt to break:** None yet.

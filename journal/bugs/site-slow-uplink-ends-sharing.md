# site-slow-uplink-ends-sharing

- **Found by:** an independent tester.
- **How it showed:** Six machines of a site fetched twelve large files over an uplink that gave 24 Mbit/s for 15 s, and 6.3 copies crossed it.
- **Cause:** A machine left the site after under three chunks of one file in 10 s, which happens just when the uplink is the limit. And it took up to four spans of every file, so all were overdue, and the tracker gave them to the others too.
- **Fix:** That time passes at a quarter of its pace while the mirrors send the machine bytes, which alone gave 4.8 copies. A machine also fetches at most eight spans in all. Together they gave 1.6 copies in two runs, and 1.0 on a fast uplink, where it had been 1.7.
- **Cost:** A lone machine with `KEEL_SITE` uses eight connections for many large files, where it used four for each. Not measured.
- **Test:** tests/client/test_site.py::test_a_machine_fetches_only_a_few_spans_of_all_its_files_at_once
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

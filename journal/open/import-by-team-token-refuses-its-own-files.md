# import-by-team-token-refuses-its-own-files

`_permitted_date` probes with the first file, gets the same objection with and without a date, and concludes that the token may date files.
0.6.0 did not have it.

The tester [who found it](../bugs/import-by-team-token-refuses-its-own-files.md) proposed to probe again with the next file until the answer is conclusive. That was not tried.

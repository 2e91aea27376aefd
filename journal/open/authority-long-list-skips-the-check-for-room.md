# authority-long-list-skips-the-check-for-room

For a list of 5,000 or more, the check for room counts only plain targets, and the other steps go unchecked.
0.6.0 had no check at all. In the test a small revocation, which fitted before, is rejected afterwards.

The tester [who found it](../bugs/authority-long-list-skips-the-check-for-room.md) proposed to check those steps like any other, and to count them in the first estimate. That was not tried.

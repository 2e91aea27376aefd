# stop-unhashed-original-spares-copy

An advisory names a release that upstream took off its listing before intake saw it. Another name has the same bytes, and their metadata does not name the original.

Take two histories: in one the deleted file had the copy's bytes, and in the other it had different ones. The feed, the upstream and the catalog give the same answers in both. So a rule that stops the copy in the first stops an innocent package in the second.
Only a digest from another source tells them apart, and `keel revoke sha256:` takes that.

## What is fixed

A file that was listed with a hash, and can no longer be downloaded, now stops its copies by that hash. A stated SHA-256 is held. Any other hash, such as npm's SHA-512, is looked for among the catalog's files by a scan, and compared at each later admission.
An index by those hashes would take about 500 MB for 3.4 million files, by arithmetic, so the scan runs only after a download has failed. `tests/intake/test_stated_digests.py` has the eight cases of two ecosystems, listed or not, with the copy admitted before or after.

## What could be fixed, and is not

- A feed's backlog is asked for at four requests a second, for the sake of upstream's terms. Until a project's turn, its hashes are unknown.
- Hashes other than SHA-256 are matched only with upstreams' files that state the same kind.
- Tarballs that were imported before 0.4.0 are [read again by intake](../stopping-every-copy.md#tarballs-that-were-admitted-earlier) once format 6 has begun. A cluster without intake has no node that opens archives, and no feed either.

## A second engineer's check

By reading. The argument of the two histories stands if the record states no hash. Intake reads none from a record, though OSV lets a database add fields of its own. I found no public record that has one, and did not search the feeds themselves.
The three cases above are delays and missing work, as their heading says, so the line in the README is wider than what cannot be known.

# Reading a vendor's table of targets

A misread row revokes a sound version for good, or leaves malware installing. The reader went line by line: it cut comments, tried
the line as a target, and took the first unreadable line for a header. Trials as a user showed three silent misreads from that order.

| Option | Result |
|---|---|
| No comments in tables | Simple, but `# pad,1.0.2` and `pad,1.0.1 # why` were documented, and the first would become an error |
| `#` and digits is a ticket | A guess: it is also a numbered row that was commented out, and a revocation cannot be undone |
| **A `#` is a comment only where no cell can start with it** | Chosen. If the first column is one that keel reads, it is a comment. Otherwise a row that has a name is rejected, with the way out |

The header is found first, also behind a `#`, and the rest goes through the `csv` module as records. That settles what lies above it:

- `pad@1.0.1` and package URLs are targets, as before.
- A single cell padded with delimiters is a title, as spreadsheets save one.
- Anything else that would read as a target is rejected. It may be a row that sorting put above the header, and
  `September 2026` is a valid PyPI release.

A first idea was to drop everything above the header. It loses sorted rows in silence, which is the bug again.

The same mistake elsewhere: a commented header with unknown titles (`# library,bad,fixed`) left a headerless list, in which every cell is
a version. A comment with as many delimiters as the first row, and at least two, is now rejected. So is `1,1` as a cell of versions,
which is how a German spreadsheet saves 1.1. A second header in a file gives the columns from there on.

Encodings are not detected. Bytes that are not UTF-8 are replaced, and only a target that contains one is rejected.

No reader can tell that a spreadsheet has turned version 1.10 into 1.1. The preview before a revocation shows it.

An independent tester found two faults in the first version. It cut comments from each cell, so `"5.6.1 #1, 5.6.3"` lost a version in
silence: a cell that lists more after a `#` is now rejected. And pins with several versions were refused below the comment
`# name,version`, which had become a header.

A later tester found that `[1.0,1.5]`, which is a list for npm's vendors, is a range in Maven, and that only its ends were revoked. An
ecosystem now says whether a list of exact words may be a range. Demanding a digit of each Maven version would have refused real ones, such
as `Hoxton.RELEASE`. `1.0-1.5` stays one version, since it is a valid one.

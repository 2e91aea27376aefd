# stop-release-of-identical-files-deposes-leaders

`keel release sha256:` of 20,000 identical files that are held by their version took 38 s on a busy machine, in which three replicas went through ten terms. It was saved in the end.
If the hold is on the digest itself, the release takes 6 s with no election.

`stopping._release` gives each such file an exemption, all in one step of planning.

One attempt had a step release at most `ENTRY_FILES` files, and pass the others to a dated step of the next version, so that a hold between two parts stands. The case above then took 6.6 s, in one run at another load.
`tests/stops` and `tests/authority` passed. It is not merged, since images are released by the same code, and `tests/images` has not run to its end with it.

[The patch](stop-release-of-identical-files-deposes-leaders.patch) of that attempt is kept.

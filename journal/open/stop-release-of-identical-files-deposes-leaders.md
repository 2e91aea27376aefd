# stop-release-of-identical-files-deposes-leaders

`keel release sha256:` of 20,000 identical files that are held by their version took 38 s on a busy machine, in which three replicas went through ten terms. It was saved in the end.
If the hold is on the digest itself, the release takes 6 s with no election.

`stopping._release` gives each such file an exemption, all in one step of planning. No fix has been tried. It would expand the op into a step for each file, as `each_version` does for a project.

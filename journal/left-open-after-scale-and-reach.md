# Left open at the release of 0.6.0

The README lists the bugs that have a test. These have none yet, or are no more than a doubt.

## Stops

- The serious issues about copies of packages and streamed downloads each have a part that is only not built, and so has `image-local-copy-starts`. Their files in [open](open/) say which.
- The wrappers of gVisor's and Kata's shims, and image volumes, are [tested only with stand-ins](copying-from-stopped-images.md#shims-and-image-volumes).

## Speed that was lost, or is not shown

- Warm installs of uv projects were slower than before in eight pairs of nine, which runs in random order did not confirm ([the runs](around-the-scripts.md#the-result)).
- Warm under `keel run`, the held-out projects went from 1.46 to 1.57 times their installer's time. The seconds fell, and the bare installers' fell more.
- `target slow` now misses its 200 ms, and four timings of installs are over a tenth worse than earlier in this release ([the runs](timing-the-release.md)). The causes are not known.

## Smaller faults

- While intake kept failing, some fetches of upstreams' files waited two minutes. That flag of [the check of the promises](promises-before-0.6.0.md#the-flags) is only partly traced.
- [A trial of builds and installs](a-trial-of-builds-and-installs.md) left three small findings.
- A large revocation that is interrupted, and whose next leader runs 0.5.0, can leave a version partly revoked. The command does not call it saved.
- The bytes that `keel backup` reports include the holes that freed files have left in its packs.
- `keel login` cannot give the scope `delete`.
- An upstream's image that upstream removes during the week after a prune is not brought back.
- `keel deploy --apply`, run again after it was killed, does not name the machines to set up.
- The developers' page shows a deleted copy whose bytes upstream has changed as "not admitted yet".
- That page does not judge a version again after it has read its README, which can take a minute, and it remembers a read that timed out.
- A few messages about [restricted names](a-trial-of-restricted-names.md) mislead.
- The policy's holds are told from others by the start of their reasons. Those are escaped and tested, but a field would be safer.
- A few fallbacks for nodes of 0.4.0 remain, in `wire/http.py`, `client/freshness/link.py` and `consensus/replica.py`.
- One branch of `cli/targets.py`, for a leader that cannot name a snapshot's builds, lost its test with the mixed clusters of older releases.

## Checks

[All the outside checks](outside-checks-in-0.6.md#the-whole-run-before-the-release) have run, on code from before the last changes.
The 258 controls of `make matrix` passed at 10b47e77. So did 894 tests of 70 randomly chosen short files on two cores; the whole suite would take about four hours there, and was not run.
The README's first example worked from a git URL and from a wheel, and the self-contained client installed and was refused on that cluster. CI still takes over 20 minutes, against a goal of 15.
Intake now needs `cvss`, which is under the LGPL. The self-contained client does not have it.

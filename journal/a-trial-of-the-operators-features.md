# A trial of the operators' features

An independent tester used deleting, install reports, the upgrade and the gateway's page from the manual, between 1f52b188 and 0360e964.
All ran as processes on one busy machine, with made-up packages and a local upstream. So this has no timings.
Loops of cold, valid installs ran beside the three main clusters, and none of 975 failed. The loop was off while all replicas were erased for a restore.

## What was found

| Kind | What | How to see it |
|---|---|---|
| Loss | `keel prune` deleted the only copy of a file whose bytes upstream had replaced. Intake had said "the admitted ones stay". A change that was seen during the wait did not bring the file back either | Admit two versions, change the older one's bytes upstream, wait for the alert, and prune to one |
| Wrong answer | `keel who --installed` called a package gone that was still there, in a complete answer | Install it in a folder. Then install something else from that folder with `npm install --prefix other`, with `--target`, or into a second environment. Or install it globally, and then run `npm install` there |
| Wrong answer | `--sbom` listed 109 packages where one was installed, and called that complete. The others were of the environment in which pip itself lived | An unhashed `requirements.txt`, an index in pip's settings, and another environment's `pip` on `PATH` |
| Outage | Every download through a gateway got 503 after 30 s, since prune's question had taken the path of gateways' reports. 25d39f31 had just fixed it | Pull an image through a gateway |
| Valid work refused | `keel restore --trial`, done as the manual says, asked for the trial's own mirror, which had never run | A trial topology with a mirror |
| Valid work refused | A title above a CSV header gave exit 2 with no next step, though the manual says that it is passed over | `Vendor advisory` as the first line |

0360e964 fixed the loss, e607e005 the wrong answers, and 3fc35f37 the trial. The tester ran each case again, and it held. A title is still refused, and the message now says to start it with `#`.

Smaller things, open unless a commit is named:

- A backup's "bytes of files" did not fall when freed bytes were erased from it.
- `keel import` said of deleted files that they "were here already".
- A signature under a tag such as `sha256-HEX.sig` outlived its pruned image, since a tag points to it. Since 0360e964, the next prune takes it.
- After a kill, a second `keel deploy --apply` said that nothing was left to do, and so never named the machines to set up.
- On the page, one long name squeezed the other columns until words broke. A deleted copy that can never come back showed as "not admitted yet".
- A person whose sign-in was withdrawn was not told to run `keel login`.

## What held

| Area | Tried |
|---|---|
| Shared bytes | Equal files under two names. A layer and a platform shared between images and repositories. Layers of a push that was under way. Deleting a layer or a platform by itself is refused |
| Deleting under faults | With no waiting time, 113 files were deleted under one name while they were published under another, through 7 kills of replicas and some of the command. All came back whole, and a backup from each replica was complete. A prune of 1,494 versions was run beside a kill of the leader |
| Object stores | Two, of which one was paused while bytes were freed. Both then lacked just the freed file, and kept one that was shared and one that was put back |
| After a deletion | Undoing, publishing again, other bytes under that version, upstream's namesake of an emptied project, and a later revocation of an installed copy. Freed bytes were gone from all nodes and from the updated backup |
| Upstream's copies | Removed before the prune, removed during the wait, and an upstream that is no longer configured |
| `--older-than` | It spared what was served, and exited 6 with a paused mirror |
| Rights | Scopes, prefixes and the second person |
| A restore | All replicas erased, with a deletion, an undoing and a publish after the backup. Each version ended in its last state |
| Who has it | npm, uv and pip, from caches, with an alias, bundled, global, in `npm exec`, removed again, in a command that failed or was killed, and with `--no-agent`, `--no-gate` or `--isolate`. A killed, paused, erased or removed mirror made the answer incomplete, and lost no row that was looked for |
| An incident | A vendor's CSV with a range and a NuGet row, and a list of 801. `--after-stop` named the one machine that installed through a cut-off mirror |
| The upgrade | A deployed cluster of 0.5.0 with TLS, node by node, with a replica and a mirror going back. `finish-upgrade` refused without a majority, and named the old nodes. It named the old machine only once no mirror ran 0.5.0, and counted it before |
| `--apply` | Intake and a mirror added, with a kill. Upstreams changed, and a mirror removed |
| The gateway | `/metrics` passes promtool and needs a token. `keel status` warned of a killed gateway |
| People | Signing in on the page in Chromium, searching, and markup in a README and a reason. `keel login` with `public.toml`, then an install, then a withdrawal. Tokens with `admin.toml` alone, and their expiry |

`uv run --with` reported its package the first time, and not when it used that environment again from another folder. The specification says so of code that is already installed.

## The policy

A short trial at b7489532 found no bug. A later advisory warned about an admitted version, and refused it after the grace, across a kill of the replica and an erased intake node. Malware and a version that was not admitted got no grace.
A waiver expired, could be ended, and covered neither a later advisory nor malware. Installed code went on running under Node, Python and `uv run`, also in a process that began before the policy, and installs beside it took nothing out.
`uv add` of another package exits 3 while the project pins a refused version. Packages' commands in `node_modules/.bin`, the webhook and the page's warning were not tried.

## Not tried

An urgent revocation beside 150,000 deletions, 40,000 machines, the cost of reports, the alert for space, ten thousand tokens, the minimum age on the page, and Kubernetes.
Nor were deleting and reports for Maven, Cargo and Go, or the page's settings in the tools themselves. The bill of materials was read, and not given to a validator.

# What an older copy may decide

An independent tester found nine bugs in backups, restores and the operator's commands. Three came from earlier
fixes. In most, something old (a backup, a copy of the folder, a file's name) decided what only the present state knows.

## Addresses and members

An update of a backup followed the moves in the earlier backup. That was needed until the command had a majority
confirm the addresses first, and after that it could only undo them. The two lines are gone.

A restore does not ask a removed mirror, and went by the newest catalog so far, which is often the backup's.

| Option | |
|---|---|
| Ask every mirror that anything lists | A removed machine would be shown a token that reads the whole catalog |
| Let `node.toml` win | An old one would demand `--without` for each mirror that has been removed since |
| **Compare the ids of tokens** | A mirror that was added again has a token in `node.toml` that the catalog has not withdrawn |

Whom to ask is also worked out again after each catalog that is copied.
**Left open:** if `node.toml` and every catalog are older than the second adding, the mirror is named as removed and not asked.
And a restore cannot tell whether the backup's moves or `node.toml` are later, so it asks a replica at both addresses, with a token that cannot write.

A lead said that an emptied mirror can copy a stale peer after a restore, and stay stale too. We read the code and changed nothing.
The peer is stale because it has a revocation that the restore lacks. A mirror that has copied it has seen that revocation, and
must keep it. Both name it in `keel status`, and the same `keel revoke` or `keel repair` ends it for both.

## A record's length

A pack's records have no checksum. A length that was followed by zeros was trusted, and one flipped bit lost 43 of 300 files in a restore.

| Option | |
|---|---|
| Read the backup's index | It has to be copied first, since SQLite writes in opening it, and it can rot too |
| **Trust a length only if the catalog names the digest of its content** | Exact. Otherwise the search goes on from the next byte. The record that was hit is lost |

A restore now also counts the files afterwards, as a backup does, and names those that it lacks. It still exits 0, since
files that were published after the backup are among them, and a mirror may have those.

The rebuild of an index made the same jump, and has no catalog. It also entered the overlong record, so that the collector's erase of that
orphan would have wiped its neighbours. When no record follows, it now tries each length that is one bit shorter, and takes one that leads to two records in a row,
or to the last. Trying longer lengths too was dropped on paper: before a damaged header, a sound small record would often have hit a later one by chance.

A flipped length that ended exactly at a later record still passed. We then flipped each bit of each header in random packs of 24 records, and counted the flips that cost another blob.
That showed a second cause: the search after damage trusted content that read as a header, if its length led into zeros.

| Contents | Before, of 28,800 flips | After, of 5,760 |
|---|---|---|
| Equal, 1,024 bytes with the header | 2,396 | 0 |
| Random, up to 3 kB | 2 | 0 |
| Random, up to 1 MiB | 185 | 0 |
| Made of zeros and false headers | 8,883 | 2 |

Now a length that looks sound is still shortened by one bit if records fill the difference exactly. Zeros vouch for a length only if they last to the pack's end, and the search
prefers any record that another follows. Without checksums or the catalog this stays a guess: content that is made to look like records can mislead it. Other replicas and the stores have those blobs.

A test of restores with stores failed once on a busy machine. The restore had kept a file because its far copy was damaged. The replica then looked at it
before the election, as a follower does: it read the near copy, saw the far one's size, and gave the file up. A file that a scan of the disk finds is now read in every store first.
That costs a read from afar for each such file, after a start or an outage. The test has a case in which the replica never leads.

## Files that a backup cannot get

A backup ended when a round gained nothing, though each round lacked other files, which had just been revoked. More rounds would never end
under steady revocations. So the last round asks the leader about each, and a 410 is no loss.

A lead was true: a large file that rots within 10 minutes of being hashed is sent whole, and its refusal ended the copying of all later files from that node.
Copying now goes on after a failure in which bytes had arrived (tests/cluster/test_backups.py::test_large_files_that_have_rotted_unnoticed_keep_no_others_from_a_backup).

## The operator's folder

`resend` always ends all sign-ins, whatever the folder knows of the rules. `token list` lays the leader's tokens over the folder's,
which alone has the first ones. Without a leader it lists the folder's after 10 s, and says so. Failing instead would hide the list in the outage in which it is wanted.

## Saved sign-ins

A sign-in's file is named by the configuration's secret token, so that a checkout which copies a cluster's root cannot use it. `logout` therefore missed it under a new
`client.toml`. Naming it by the cluster would give that protection up. Instead `logout` reads all the files, and ends those that name one of this cluster's
replicas. For these it takes no mirror's word on where the replicas are. The others it names and leaves, since it lacks their CA.

A replica that knows no leader answers 503 before it uses a code. If its write fails anyway, a job and a logout get 503 too, since they can be repeated elsewhere.
**Left open:** a person's code that arrives in the second or two before a replica notices the cut is used up, and that person signs in again.

## Answers that have begun

Blobs, batches, fetches and whole catalogs are now cut like feeds when their token ends, with a reset that also discards what the kernel has queued.
Doing so for every route would have cut the answer to a logout, and to the withdrawal of the admin's own token.

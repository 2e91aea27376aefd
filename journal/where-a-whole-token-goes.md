# Where a token that can write may go

## The problem

A review of 0.3.0 put recording relays before mirrors and intake, and a listener at the address of a replaced
replica. All three were shown tokens that can write. Each call site picked a token, and picked the whole one
wherever no weaker form had the scope. And each took its addresses from a file, which a change of members leaves behind.

Nothing here was measured for speed. The options were judged by reading, except where a test is named.

## Weaker forms

| Option | Verdict |
|---|---|
| A new form for nodes | A token's id is the end of a chain of hashes, so a new link changes every id. |
| Try the weak form, and fall back to the whole token | Any mirror could then ask for it. |
| The auditing form keeps `node`, and has `review` for `revoke` | Chosen. Mirrors and intake of 0.3.0 refuse it, so they must be upgraded before a restore. |

Mirrors see the auditing form in `keel who`, so it must not dismiss alerts. A replica could relay the request, but its
own auditing form is seen by mirrors too. So the leader, which sees the whole token, signs its id, and intake takes that.

The backup was first given the weak form too. That failed `test_this_release_backs_up_a_cluster_that_is_not_upgraded_yet`.
It now shows the whole token to confirmed replicas, and so does `keel review` when an old replica answers 403.

## Which addresses are replicas

| Option | Verdict |
|---|---|
| Believe whoever says that it leads | A stolen machine keeps its certificate, and can say so. |
| Require the address to be in a majority's lists | A file may reach a replica through a proxy, whose address is in no list. |
| A majority of the file's addresses must not know it as replaced | Sound, but with one replica moved and another dead, only one of three can vote, and a working cluster refuses revocations. |
| Let an address that one replica names vote too | The stolen machine names a second port of its own, and has two votes. |
| A majority of the file's addresses, or of the newest root's keys | Chosen. Answers are signed with a nonce, and bring the later roots. |

A replica of 0.3.0 answers 404, which at first counted as agreeing with the file. The poll runs beside the search for the
leader, so it adds a connection and a signature for each replica, but no round trip. A writer that reaches only
the leader of three can no longer write.

The same poll gives `keel status`, `review` and `log` their nodes. A role's list replaces the file's only if the
catalog has changed it, or the file has none. Intake nodes got such a list, which also lets running replicas see an added one.

### What a tester then found

- **One vote in three on 0.3.0.** With one replica moved and another paused, an issued file could not revoke, though 0.3.0's
  command could. The old replicas' signed list cannot vote: it has no nonce, so a stolen machine could replay two of them.
  So once an address answers 404, a mirror's proof of the moves stands in where no majority agrees. Its beat must not have
  expired by this machine's clock. The price: a stolen mirror can vouch for a replaced machine for one `max-age` after the move.
- **Nodes' own calls.** A replica without peers asked mirrors for that proof with its whole token. Intake, if it had missed
  a move, followed the catalog at the old address with its own. Both now show the auditing form. For intake that alone would
  have broken the order of the upgrade, so it shows the whole token to a confirmed replica that answers 403.

- **The stolen machine's second vote.** A replica of 0.3.0, or one with an empty disk, agreed with any file, so one such and the stolen machine made a
  majority. A replica whose disk is empty or an old copy now does not answer. No write waits for that, since it has no vote in
  consensus either. One of 0.3.0 is asked for its own list, which counts for its address only, so a replayed one gains nothing. If
  that list lacks the address that was asked, the file names proxies, and it agrees as before.
- **An expired beat** passed on a machine whose clock is behind. The `Date` of an old replica's answer now also counts. This has no test.

**Left open:** a majority of a file's replicas that are stolen or behind, where an empty one of 0.3.0 is behind; a mirror that withholds the new root from an
agent and also holds a stolen key; and a replica that has missed a move and has an old `node.toml`, which shows its own
token to the addresses there until it has caught up. It cannot first wait for a majority's word: with one
other replica down, its own vote is needed to make one.

The usual case of that was reproduced and closed: a replica that starts now asks up to three mirrors for their proof of the moves before it calls a peer.
It waits 1 s at most, since a majority must start without mirrors. For one that was only cut off, or that no mirror answers, see the last section.
Signing each call instead would end that, but a peer of 0.3.0 takes only the token, so any address could ask for it. And a machine that was stolen before its
replacement has been shown its peers' tokens all along.

## One node's word

A refusal ends a write only when a majority gives it. `test_a_replica_that_does_not_know_a_new_token_yet_fails_no_write`
then failed. The first guess, two lagging replicas outvoting the third, was wrong: its token lacks the scope `read`, so
its reading form had no scope and counted as unknown. Such a form is now known, and may ask who leads.
A signer drops a token on a majority's refusal, and never on silence. `keel review` and `keel log` still answer without a leader, since
they are needed in outages, and say so. A decision first learns the leader's version, and the leader checks that an
advisory still holds each target. That check was first made for every revocation on an advisory's word, which stalled a
test that uses the flag on bare digests. It now applies to those that say which version they were decided at, as
`keel review` does. The stores are "up to date" only with a leader, and replicas that name the same ones.

## A replica that was away, once more

It was reproduced: of five replicas one was paused while another was replaced, and on waking it showed the old address its token. Two small fixes were tried on paper.
Calling a peer only once it has called with a valid token leaves both waiting. Asking the mirrors before each new connection, as at a start, fails whenever the old address
comes back in reach before they do. Off loopback the listener needs the old machine's certificate.

What we had missed is that `replace-replica` demands a majority of the *others*. Of three, none can be away as it starts. Of five, one can, and any third replica then knows of the move.
So a replica now counts itself and the address, and needs the rest of a majority to confirm it. It asks with its reading form, once the connection stands, since connecting can outlast a split.
An answer is good for a second. The check is in the replica's one caller, so it covers links, receipts, files and catalogs.

| Question | Choice |
|---|---|
| An empty replica or one of 0.3.0 gives no list | Any HTTP answer counts, or no cluster could start for the first time. The promise already excepts a majority that is stolen or behind |
| Two are down, and the only third is the new replica | Addresses that an answer names are asked too. They count only with a key that a later root has added, or the stolen machine would name a second port |
| A third is further behind than the asker | Its list denies nothing |
| The asker has just applied the move, and its caller has not followed yet | The check reads the catalog itself, before and after asking |
| A follower reaches only the leader. At first it could then fetch no large entry, and writes stopped | After 0.25 s the peer itself is asked to fetch the others' signed answers. It could make them up, or ask the asker, so only other keys of one root count, one more than for direct answers. A mirror's proof was no option: it may be cut off too, and no beat is fresh in an outage |

`python -m tests.faults.failover` has five replicas under load, and loses the leader ten times in each run. On a busy machine no install failed, and writes resumed after these seconds:

| Leader | Without the check: median, most | With it |
|---|---|---|
| Killed | 1.46, 1.87 | 1.28, 2.99 |
| Paused | 1.50, 1.64 | 1.69, 4.41; 1.62, 1.94; 1.39, 2.49 |

One write of the run with 4.41 took 9.7 s. We did not find why, and in the next two none took over 2.8 s.

**access-one-of-three-misses-move-shows-its-token stays open.** One of three can still miss a move, if it is cut off between that demand and the move's entry, or returns with an old disk.
The check above was built for any number, and with three it needs nobody: a test shows the token at the old address. To ask for one more would stop every cluster of three with a replica down,
and from the inside the two cases are the same, since the old machine still has a key and a token that this replica takes for valid. So no rule about when to show a bearer token can close it.
Signed calls could. They were not built: a replica without a listed key, or one that lacks the newest root, would be shut out of the log from which it learns.

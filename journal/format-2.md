# Moving a signed, replicated catalog to a new format

## The problem

Holds needed owners, and 40,000 machines cannot be upgraded within the 85 s that a beat lasts. An old
client must never misread: it would pass a local copy that an advisory now holds by digest, where the old
cluster had revoked it.

## Options

| Option | Result |
|---|---|
| Each node rewrites its catalog when it starts | The root changes with no signed record, so every node and client has to switch at once. |
| Keep the new leaves readable by old clients, and let them go on | They would misread the holds on digests. |
| A command that switches the format later | New code would have to write format 1 meanwhile. |
| Format 2 only adds fields, and the leader migrates by ordinary deltas | Chosen |

New clients and mirrors read format 1 with no code for it, since its leaves are format 2's with the
defaults. So machines and mirrors are upgraded at leisure, and only the replicas together. The format is
a leaf, and every beat signs it. An old client writes `"format": 1` into the document that it checks, so
no mirror can make it accept a new beat. An honest mirror tells it why.

An empty catalog gets the format's leaf with its first write. Writing it at the first election would
have made every new cluster's first publish version 3.

## Two passes

The first plan was one pass. But passing an advisory on to a digest restates that digest's other files,
and in a project that was not yet converted this would have freed a file that a person held. So the first
pass gives every hold its owner and changes no state, while writes wait. The second runs beside writes.

Format 1 did not say who held something. A hold is intake's if its reason is that of one of the leaf's
flags. A held file that no wider hold explains was held by a person, and an allowed file under a hold was
exempted by one. The migration cannot tell a feed's hold that the runbook's release freed by accident from
one that was overruled on purpose, so `keel review` lists both.

On one replica of a busy machine, with 2 million versions, 20,000 holds and 150,000 revocations, one run
served again after 2.6 s. Writes waited 30 s, and the whole migration took 58 s. Letting revocations pass
during the first pass looks safe, since they only ever mark files as revoked, but was not built.

## The audit log was in the proofs

Requiring a scope for `/v1/log` was not enough. A proof of absence shows the neighbouring leaf, audit
lines are leaves, and any machine may ask for any prefix. Encrypting them needed a key that all nodes have
and no reader can get, and moving them to a bucket of their own does not stop a name from hashing there.
The tree now commits to a salted hash of each line, and proofs show only that. The second pass rewrites
the old lines. They keep their unsalted keys, so a reader could still confirm an exact guess of one.

## After stolen online keys

TUF 5.3.11 drops the trusted timestamp whenever its keys change. Here a rotation replaces one key of
several, and a thief who still has a majority could use each rotation to roll a client back. So a client
remembers who signed its newest beat, and drops it only when those are no longer a majority. A thief can
also forge the time and facts under a true record's hash, so those go too.

An earlier check of that recovery, verdict-fast-forward, lets the cluster play the thief and then puts its true disks back. It no longer gets that far: the
replica's marker has seen the thief's versions, so it rightly takes the true disk for an older copy and raises the alarm. A real thief writes no marker on our
machine. With the marker put back beside the disk, the same check passes.

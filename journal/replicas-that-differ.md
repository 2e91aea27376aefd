# Replicas with other software, other addresses or no data

Five outages came from a node that assumed its peers knew what it knew.

## An upgraded replica wins too early

Its first entry stopped every old replica. Refusing to stand is no fix, as it may be the only one with the last write.
Leading in the old format would need every rule of that format. So it wins, commits an opening entry that all releases
can read, and resigns. That entry gives a majority its log, so an old replica can then win. Peers name their format when
they open a link. 0.3.0 names none and so counts as old, which only makes it the one that migrates.

## A restore with a machine gone

The restored replica and an empty one are a majority, but an empty disk could not be vouched for. Going on unasked was
dropped: the absent replica may have later writes. Allowing any empty disk to be vouched for would let a careless command
lose confirmed writes. So it is allowed only while a peer answers with a log that is exactly as a restore leaves it.

At first such a disk was trusted at once. That was tested with three replicas, where every majority that is left includes
the restored one. Of five, three empty disks are a majority by themselves, and they started an empty history. Printing the
restored replica's name first would have left it to the order of the names. So an empty disk now copies the restore before
it is trusted, and vouching for it means the same as vouching for the restored one.

One case still rests on the operator's word. If the restored replica stops in the second before the first entry, the others
go on, and its log still looks untouched.

## Learning of replaced peers

A replica's word on members counts once it has called with a valid token. After two replacements an emptied replica
knows no such token. A mirror knows, but its word must not admit a replica, so it is asked for a proof under a signed
beat, as a client would. Loading the mirror's catalog was dropped: it has no position in the log.

What a replica has been told used to last while its version was higher. A restore's version is about 1.8e12, so that was
for good. It is now dropped once the replica serves.

## Hundreds of roots

Removing the limit of 256 would only have moved the outage: a mirror showed a replica every root, in a request of at most
1 MiB. It now shows the beat alone, is told the replica's root, and sends what follows that. An answer about the time has
the first 512 KiB of the roots that the asker lacks, and the asker keeps them and asks again.

One limit is left. A head has all that its asker lacks, in at most 8 MiB, so a new mirror cannot start once the roots
together are larger. That was not reached in a test.

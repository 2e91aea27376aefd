# Beats that contradict each other

## The problem

A cluster that came back from a snapshot signs a second history. A client refused the beats that contradicted its own,
and kept nothing of them. Two publishes later the other history's version was higher, and the client took it.

An upgraded home lost its beat in another way: it had no chain to its saved root, so root and beat were both dropped.

## Options

| | |
|---|---|
| Require records that lead from the client's own version | Not built. After a restore or a long absence there are none. |
| Refuse for good | Not built. Every home would have to be erased after a repair, which forgets more. |
| Save the contradiction, and refuse until a repair's version or new keys | Kept. |

A repair starts at its date in milliseconds, or a million above what any node has. So the client waits for a version that
is above the earlier beat's date, and half a million above both versions. Writes alone reach neither.

Comparing indexes and versions is not enough. After a snapshot that is hours old, the index stays below the client's for
hours, and those beats look like a mirror's replays. Their dates give them away: an earlier index with a lower version,
dated more than a beat's lifetime later, is suspect.

At first that counted as a contradiction by itself. An independent tester then put a lone replica's fast clock right and published once,
and every used machine refused until a repair. No comparison of dates tells the two apart, since the client's bound comes from the same
clock. So the client now sends the replicas a nonce, and saves the contradiction only if their signed index is below its own beat's.

A saved root that the trusted root's offline keys have signed is this cluster's, with or without a chain. It is still not
adopted. If it is later, its beat is kept and nothing is released until a mirror has supplied the roots between. If it is
earlier, the state does not count as lost.

A suspect beat was at first kept only in memory, and any later beat cleared it, also one of the other history. Saving it would not have been enough: once that history has
overtaken the client's, the replicas' index clears it too. So their answer now counts only within a beat's lifetime of the sighting. Otherwise the first beat that is
later than both decides, by whether its records lead from the client's head. A suspect beat whose date is yet to come is cleared at once. A settled suspicion stays in the file, so that another process does not raise it again.
`test_a_suspicion_that_no_replica_settled_outlasts_its_process` in `tests/client/test_history.py` shows both outcomes.

Missing records were then taken for records that lead elsewhere, and so for a fork. But any mirror can leave them out, and an honest one does when the client asks
from its facts' version and not its head's, or for only 16 KiB. So one answer could lock a client out of a sound cluster for good. Taking such a beat would bring
the leak back. Now it is rejected, and the client refuses until some mirror's records settle the matter either way. It asks for 1 MiB of them, from the head that it had at the sighting.
From then on the replicas' index clears nothing, since whichever history this is has overtaken that head. The suspicion keeps that head, because another process of the home may take
the beat unawares. See `test_a_beat_without_records_leaves_a_suspicion_to_the_next`.

Where no mirror had those records, a client stayed locked out of a sound cluster. Only the authority knows that its clock was put back, so the leader now lists the exact dates
that this has made suspect, in a setting named after the date to which it went back. A client proves that list under the beat that it cannot take yet. It is cleared if its suspect beat's date is there, and the clock went back to no later than its own head's date.
A second history begins after that date, so it cannot say this. I did not build two other ways. A range of dates would, after an error of years, excuse every fork in those years.
Copying more records with a catalog only moves the limit.

## Cost, and what is left

- Machines that saw a contradiction are down until `keel repair`, also for valid files.
- The list of misdated beats has only those that the log still held at the correction: 10,000 entries, or 14 hours without writes. An earlier one is cleared as before, by the replicas or by records.
- A client that saw none of the other history before that overtook its own cannot tell.
- Retiring one key of a beat that has a bare majority ends the refusal, as it drops such a head.

# Webhooks

**Problem.** A team should hear of revocations, holds and alarms where it already looks. Receivers are slow or
down at times, leaders change, one revocation can have 150,000 targets, and a feed's first reading has 200,000
holds. None of that may delay a write or a beat. The options below were weighed, and only the chosen ones built.

## Where the secret lives

Replicated settings are leaves of the catalog, which every mirror stores and any client can have proved. A
Slack URL is itself a password, so a plain setting would have leaked it to the parties that are trusted least.

| Option | |
|---|---|
| Each replica's `node.toml` | Needs a copy and a restart on each machine, and they can come to differ. |
| A concealed leaf, like the audit log's | Hidden from clients, but mirrors hold it in full. |
| A key derived from a replica's token | Other nodes are shown that token. |
| **A sealed box for each replica's signing key** | Chosen. No new key has to be handed out, and libsodium converts Ed25519 keys for this. |

A new replica key always comes with a new root, so the same write seals the webhooks again. An old key still
opens the old boxes: after a theft, replace the webhook too.

## What is still due

A queue in memory is lost with the leader, and grows while a receiver is down. The audit log already has every
event in order, so all that is needed is the version up to which each receiver has been told. A message is built
afresh for each attempt, names 20 events and counts the rest. A long outage therefore ends in one message.

Saving that version as a write of its own would take a round of the log, for which a revocation might wait.
It goes with the next entry that is made anyway, at the latest the next beat. A leader that is lost in between
causes a repeat, which the event's `id` shows. The price is one more version of the catalog for each message.

A large revocation is saved in parts. Waiting for a quiet second would split it on a busy machine, and never end
under a stream of small ones. The leader knows whether such a write is under way, so the sender asks it. A
change of leader in the middle gives two messages.

## Alarms

The worst alarm is that there is no leader, so alarms cannot go through the log. Each replica watches the
others, and while none leads the first that answers speaks. Across a partition both sides may speak, each under
its own name. A warning has to last three beats before it is raised, and be gone as long before it is ended, so
that an election or a restart sends nothing. An alarm that begins and ends while a receiver is down is not sent.

This made replicas read mirrors' statuses in a background task, where before only a request had. A mirror could
then have ended a replica with a date of 400 digits, which overflows a float. Such a status is now refused, and
no error in this task ends the replica.

## Repeats, full messages and restarts

A review of 0.3.0 found that each try made a new message. Its id changed, and an alarm that had ended meanwhile was
never sent. An id made of the events alone was rejected, since receivers would drop the next alarm of the same text. So one
failed message is kept until it arrives. In a full message a revocation displaces another event, and alarms wait for the next.

Raised alarms could be kept in the catalog, but the alarm that matters most is raised when nothing can be written.
Each replica keeps its own in a file.

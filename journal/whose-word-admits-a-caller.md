# Whose word admits a caller

Independent testers cut one mirror off. A withdrawn token then downloaded through a gateway without end, and get-keel.sh unpacked
a revoked client in every job. keel's own client was right throughout, since it verifies a beat. These two take a mirror's word.

**The rule.** A mirror's word counts only under a beat that has not expired, and at or after the version that the asker has.
What was admitted is judged again for as long as it is open. A key vouches only for its own rule.

The options below were weighed by reading the code. None was timed.

## A mirror's word on a token

| Option | Why not, or why |
|---|---|
| Any refusal wins | A mirror that lags would refuse each new token |
| The gateway proves the token's leaf | Configured tokens, sign-ins with sealed names and jobs' identities each need the node's own logic |
| The answer names its version | Gateways would refuse everyone until their mirrors were upgraded |
| **The question names the version** | The mirror waits up to 1 s, and otherwise answers 503 before it looks at the token. So it says neither yes nor no from old data. A mirror of an earlier release keeps the bug until it is upgraded |

A mirror dates its beat by the signed time, or else by the time since the beat came. Its wall clock counts only after a restart with no
majority in reach, since the beat then looks new. Otherwise a fast clock would refuse valid callers. The limit: a beat that was already
old when it came looks younger to a mirror that has no signed time. The gateway's version, and the script's end at the first 410, do not depend on that.

When no mirror answers, an open transfer goes on for `max-age`. Cutting at once would fail large downloads at each restart of a mirror.

## Keys by rule

Saving each rule's keys under a new name would have shut jobs out between the mirrors' upgrade and the leader's. So nodes read `keys`
from the rule. Where one issuer has rules of both kinds, an earlier leader has saved the given keys under the issuer, so the discovered ones get another name.

## What 0.4.0 has saved

Ending all sign-ins in the migration would have missed catalogs that are at format 4 already, and would sign people out in the middle of an upgrade.
An old grant is cut when it is read instead. Waiting revocations need a pass, which has its own marker for the same reason.

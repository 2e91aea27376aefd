# Machines out of the ordinary

The figures are in `bugs/`. Rejected options were weighed by reading.

## TLS on a clock that is years out

A client gets the time through TLS, and TLS wanted the time.

| | |
|---|---|
| Certificates from 1970 to 9999 | Not built. They would never expire for anyone, and a running cluster would need a new CA. |
| Check by the wall clock, and try again without | Not built. It accepts the same certificates, for two handshakes. |
| Check chain and name as before, and expiry by the newest signed time | Kept, for clients, mirrors and signers, and only under the cluster's own CA. |

The price is that a process with no signed time yet takes an expired certificate, and shows its token. That token cannot write, and
no verdict rests on TLS. Commands that write, replicas and intake still go by the wall clock.

## Learning mirrors without an agent

Proving the list with every install would cost fresh machines, which are most, a proof that they never use. So a home asks only when it has been
used before, once in `max-age`, after its command has succeeded, and so never in an outage.

## A full disk

Falling back when a write fails would throw away what had arrived. The whole file's room is reserved first instead.
That also replaces the sum of what other downloads had yet to write.

# Watching a gateway

A gateway is no node: it has a reading token, the company's own certificate, and on Kubernetes a new name at each start. So `keel status` did not know of it, and it had no metrics.

| How `keel status` learns of it | Outcome |
|---|---|
| List it in the topology, and ask it | The operator may neither reach it nor trust its certificate, and behind a load balancer would ask any one |
| It writes to the catalog | That needs a token that can write, and each write empties every gateway's memory of answers |
| It tells a mirror, in the report that it sends anyway | Chosen. A mirror of 0.5.0 ignores the field |

Any reading token can so pose as a gateway, and cause a warning. It can register at most 200 on a mirror, and cannot overwrite another token's there. Nothing is trusted on a heartbeat's strength.

The first design had `/metrics` judge its token as a download does. Then it would give 503 whenever the gateway is stale, which is when it is needed.
So if no mirror answers in 2 s, a token that this worker last saw admitted still gets the metrics. A worker that has never seen the token gives 503.

Nothing was timed. A request adds four counts in shared memory.

# Proxies and failing name servers

## The problem

An independent tester put a machine where the only way out is `HTTPS_PROXY`. curl reached the mirror, and keel waited for its whole timeout and called the metadata stale.
Another stopped the name server, and an agent lost a mirror whose address it had used 20 s before.

## The proxy

| Option | |
|---|---|
| Always use it, as curl does | Machines that have the variable for the internet, and no `NO_PROXY` for the mirrors, reach them directly today. They would all move to the proxy at the upgrade, or fail |
| A setting | The default would still fail |
| Race the two TCP connections | A proxy nearby answers `200` sooner than a far mirror accepts. One that decrypts TLS would then win every race and fail every handshake |
| **Dial directly, and through the proxy too if that fails or has no TCP connection in 250 ms. The first handshake wins** | Chosen. After the proxy has won, the next dials start both at once |

The first three were reasoned about, and the third is a test. A busy mirror accepts TCP at once and keeps callers waiting before the handshake, so overload sends nobody to the proxy.

Where direct packets are dropped, a fresh machine still loses 0.25 s here and up to 0.5 s in measuring regions, by the constants. Datagrams do not pass, so it has no hints.
A proxy that is itself reached by TLS is refused by name.

`SSL_CERT_FILE` stays ignored. It usually holds every public root, and below `keel run` the agent's CA too. A cluster's own CA is what keeps a token from any other host.

## Names

Every dial still looks its name up, so a moved node is followed at once. If that fails or takes over 50 ms, the last answer serves. TLS checks the name, so an old address is harmless.
A cache with a lifetime would have delayed every move, and still failed when it ran out.

## Smaller things

A 1xx answer is passed over. Every form of `Retry-After` asks for a pause. An address that was silent at the process's start is tried last. LMDB's dead readers are cleared before each write.
Hints still go only to a name's first address of each family.

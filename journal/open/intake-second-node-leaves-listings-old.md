# intake-second-node-leaves-listings-old

No fix has been written. What follows is by reading.

- **Cause:** `Refresher.revalidate` gives 0 both for "nothing new" and for "could not look", so the mirror sees no failure. A stalled look takes 3 s of the listing's 4 s.
- **Why a miss will not do:** `objection_at_default` takes any signed miss for intake's word, and then skips the upstream's own record, which could list an uncompared build. Asking two nodes in turn can also outlast the 4 s, and lose the first one's refusal.
- **To try:** Give `Brought` a last field for "not looked at". For a listing, the mirror asks the other nodes on seeing it, or after 1.5 s, and waits until 3 s. It keeps the first node's misses and seal, and takes the highest index, which is not signed. The other requests must run to their end, or those nodes never rest in an outage.
- **Nearby:** `_Passage` asks each node once, so one that misses `HEADER_SECONDS` is not asked again for that request.

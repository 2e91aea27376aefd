# intake-second-node-leaves-listings-old

- **Found by:** an independent tester
- **How it showed:** With the first of two intake nodes cut off from upstream, pip got a known project's old release until the second node's own poll.
- **Cause:** A look gave the same answer for "nothing new" and for "could not look". A stalled node was also passed over only after 5 s, and a listing waits 4 s.
- **Fix:** An answer counts the projects that were not looked at. The mirror then asks the next node, for listings and tags also after 1.25 s without progress, and waits until 3 s. It passes on the first of the answers with the fewest failures, with the highest index of all.
  A miss would not do: clients take a signed one for intake's word on a comparison. A node now begins its rest by a timer, since the mirror may have hung up on it.
  Queries, such as audits, had the same fault: a node's report that it cannot reach upstream ended the search.
- **Test:** `tests/intake/test_two_nodes.py`, with a closed and with a silent proxy. It replaces the script, which had only the first.

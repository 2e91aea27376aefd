# client-one-replicas-list-gets-write-token

- **Found by:** an independent tester
- **How it showed:** One replica of three listed only itself, at another address. An agent sent a publisher's whole token there.
- **Cause:** Any one key's list was believed, and the majority was then counted within that list.
- **Fix:** A list needs a majority of the root's keys. Where replicas know each other by different addresses, a majority must name each replica, and its key
  vouches only for the address at which it answers.
- **Cost:** Finding the replicas needs a majority of them, as the write does.
- **Test:** tests/agent/test_publishing.py::test_one_replicas_key_cannot_have_the_token_sent_elsewhere
- **Attempt to break:** An independent tester found `client-brief-stall-hides-authority`.

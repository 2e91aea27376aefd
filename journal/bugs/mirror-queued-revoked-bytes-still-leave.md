# mirror-queued-revoked-bytes-still-leave
- **Found by:** an independent tester of the mirrors.
- **How it showed:** a reader that had paused got whole files of 0.5 and 1.5 MB, 15 s after the mirror's first 410 for them.
- **Cause:** a transfer counted as over once its last byte was in the kernel's send buffer, which takes megabytes.
- **Fix:** a transfer stays on record until the connection's queue is empty (`TIOCOUTQ`), and a stop resets it until then. The kernel
  also goes on sending after a close, which is the usual end with `Connection: close`. So a connection that closes with blobs in its
  queue keeps a copy of its socket, half closed, and counts as a slow reader in the budget of descriptors (`node/send_queue.py`).
- **Options rejected, by reasoning:** waiting for an empty queue at the end of each transfer costs a round trip for each megabyte.
  A reset at every close would cut valid downloads of slow readers.
- **Test:** `tests/promises/test_p4.py::test_a_mirror_takes_back_revoked_bytes_that_its_kernel_has_queued`, with and without TLS
  and keep-alive. A bystander's paused download must still arrive whole.
- **Cost:** two system calls for each further write on a connection, and for each connection at the next beat; not measured. What a
  process had queued when it was killed is beyond its successor's reach.
- **Attempt to break it:** An independent tester paused readers that pipelined, half closed, used HTTP/1.0 or asked for a range. Each was cut by a revocation or hold, and two bystanders got their whole file.

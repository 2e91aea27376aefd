# run-streamed-download-is-not-judged

**[Narrowed](../streamed-downloads.md)** to a program other than curl and wget that fetches revoked bytes over TLS, or past the proxy, from a site that is no source of packages, and unpacks or runs them without ever saving them.
Python's `tarfile` on a response does.

Those bytes cross the kernel only encrypted, and are plain only in the program's own memory. The unpacked files have other digests, and nobody can list them, since a stop may name a digest whose bytes keel never had.
A program that comes out of such a download is still judged by its own digest before it starts.

| Option | Why not |
|---|---|
| Decrypt at the proxy | In TLS the server shows its certificate first, and a client that rejects it does not try again. The proxy cannot know beforehand whether a connection pins a key, has a CA of its own or will show a client certificate. Each of those would fail |
| Fetch the same address at the proxy | The path is inside the encryption |
| Have the program log its keys, by `SSLKEYLOGFILE` | Node and Go ignore it, and every secret of the command would pass through the agent |
| Hash the answers inside each runtime | It would cover some libraries of some languages, and no compiled program. Not built |
| Refuse TLS to other sites | That refuses valid work |

A second engineer has checked this argument, and could not refute it.

curl and wget get no relay without the gate, as another user, or in a sandbox that hides keel. Nor does the relay see the download alone if an option adds to it or sends it to another pipe. There only the proxy judges it, as far as it can read it.

Over plain HTTP every answer through the proxy counts. What a program puts together from several answers, or takes out of a format of its own, has the stopped digest only in its memory, as above.

## A third engineer's check

For bytes that stay in memory, the argument stands. It is too wide for an archive that is unpacked to disk and whose bytes the catalog once had: its members' digests could be recorded before the revocation erases it.
That would also stop each harmless file in it, such as a script that its allowed releases share, so it needs a rule for which members count. It is not built.

The remainder of plain HTTP was missing from the README, and is not beyond control. It [is now ended](../streamed-downloads.md#what-else-plain-http-let-through).

## An independent tester's check

The argument for TLS stands. By the code, two cases over plain HTTP belong to the remainder: the messages of a WebSocket, and an answer that a server of the same command calls data and that does not start as code does. Neither was run with revoked bytes.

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

Plain HTTP has a remainder by choice: code without `#!` that its server calls JSON, HTML, XML or media, or encodes with Brotli or Zstandard, and that a program other than curl and wget runs from memory.

An independent tester found that the refusal of a plain answer can look like a hang. The head has gone out by then, so the proxy resets the connection, and wget tries 20 times, for over two minutes.
Holding the head back with the body, and answering 403, would end that. It is not built.

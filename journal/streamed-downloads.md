# Judging downloads that are never saved

## The rule

Below the gate, all that curl or wget writes to a pipe counts by its digest, however it was fetched. So does every answer that a program gets over plain HTTP through the proxy, unless a process of the same command serves it.
An archive, a program or a script with `#!` is held back until it is judged. So is anything for a shell or an unpacker. Other bytes go on at once, and only their end waits for the verdict.
Without fresh metadata, the stops that the machine knows still count, and all else goes on, as a program that the command has written does. The first such answer waits 2.5 s for a beat.

## The problem

Revoked bytes ran through `curl -k URL | sh`, `curl --noproxy`, `eval "$(curl URL)"` and Python's `tarfile` on a response. The proxy read only a plain curl's download for a shell or an unpacker.

## Options

| Option | Outcome |
|---|---|
| Decrypt for `curl -k`, and stop verifying the server | Not built. It needs a list of curl's options, and leaves `--noproxy`, `--cacert`, client certificates and `.curlrc` |
| Decrypt for every curl with a pipe | Not built. Each `$(curl ...)` of an API would lose HTTP/2 and its own trust |
| Give the paused curl another pipe, which the gate reads | Not built. curl would end before its output had gone on, so `{ curl; echo; }` could change its order |
| **Start a relay in its place, which starts it** | Chosen. It knows no option, and sees the very bytes that the reader gets. `gate/relay.py` |
| Hold every answer until its end | An endless stream would never arrive |
| **Hold data for 0.1 s, and then only its end** | Chosen. `$(...)` runs nothing before the end. If it is stopped after all, its readers below the gate are killed, the last first, and the proxy resets its connection |
| Pass over what is called JSON, HTML, XML or media | Built first, since each new digest is a question to a mirror. But the server chooses that label |
| Pass over what parses as JSON | Not sound: a shell runs the command in `{"a": "$(command)"}` |
| Hold such an answer only against the stops that the machine knows | Not sound: it knows only those that it has met |
| **Ask about every answer, unless a process of the same command serves it** | Chosen. A test suite may get thousands from its own server, and those are no downloads: that server has the bytes already, or fetched them itself |
| Decode Brotli | It needs one more library. The proxy takes it out of `Accept-Encoding`, and refuses an answer that has it all the same |

Code for an unknown reader may be an endless stream too, so the relay holds it for 30 s and the proxy for 5 s or 64 MiB. After that a reader that unpacks as it goes has written files before it is refused. An archive whose address ends as a package's does is no endless stream, and the relay holds it to its end.

## When the proxy leaves it to the gate

The proxy used to decrypt for each address that ended as an archive does, and for each pipe into a shell or an unpacker. It then dropped the request's range and held the whole answer.
So downloads in parts were wrong, steady ones timed out, and a wget with GnuTLS, which reads no variable for its CA, got no archive at all.

| Option | Outcome |
|---|---|
| Never decrypt for curl or wget below the gate | Not sound: `-w "\n"`, which many have in `.curlrc`, changes the digest that the relay sees. So do ranges and a second address |
| **Leave it to the gate if nothing is added to an archive, and if code in a pipe is just one whole answer** | Chosen. Such a caller is "watched". `agent/base/pipes.py` |
| Cut a watched caller's plain answer if it is stopped | Worse than no cut: the relay does not know the digest of a part, and passed that on to `eval`. It is now refused before its first byte, or else goes on whole |
| Stream an archive to any other program, and hold only its end | Not built. A program that unpacks as it reads would have its files before the refusal |
| **Hold it, and send two bytes a second meanwhile** | Chosen. No timeout for silence fires, and the whole takes no longer. A limit on speed still can, and a progress bar stands still |

A part of an archive that the proxy reads costs a download of the whole, whose digest counts. A `wget -O- A B | sh` is still decrypted, and so fails with GnuTLS.

## Cost

Measured on four cores of a busy machine, as the mean of 30 to 200 calls. The relay's Python adds about 30 ms to each curl or wget with a pipe, of which 18 ms is Python's start.
An answer over plain HTTP that has to be judged takes 3 ms longer than one that is passed over: 12 ms against 9, where no proxy takes 1.

So an answer with a new digest, from a server outside the command, now costs one round trip to a mirror, whatever its type.

## What else plain HTTP let through

The tests for the labels and for Brotli found more. Each of these ran revoked bytes, or was plainly not judged:

- Node's `fetch` opens a tunnel for plain HTTP too, and tunnels were only copied. One that begins with a request is now read as one, and carries just that request.
- Node takes a reset for the end of an answer that states no length. Such an answer now goes on in chunks, whose last one waits for the verdict.
- Only a 200 to a GET was judged, and at a host that is also a source of packages, only an archive.
- Deflate without its header, a second gzip member, and one coding inside another were not decoded.

The first relay hung for a curl whose standard error was closed, since its own copy of the pipe took that number.

[What is left](open/run-streamed-download-is-not-judged.md).

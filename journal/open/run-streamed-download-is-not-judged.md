# run-streamed-download-is-not-judged

The remainder of [run-other-sites-download-runs-revoked](../bugs/run-other-sites-download-runs-revoked.md). A program fetches revoked bytes over TLS from a site that is no source of packages, and unpacks or runs them
without ever saving them. Python's `tarfile` on a response does.

The bytes exist only inside the encrypted connection and in the memory of the command's own processes. The gate pauses no read, and the unpacked files have other digests. Only the proxy could see them, by decrypting.
It does that for a piped curl or wget that trusts keel's CA. For any other program it cannot know which certificates that trusts or presents, so decrypting would fail valid connections.

A program that comes out of such a download is still judged by its own digest before it starts.

An independent tester showed that this argument does not cover all that is left. `sh -c "$(curl ...)"` and `bash <(curl ...)` ran, and are judged now. These still run, and could in part be known:

| Form | Why it is not judged |
|---|---|
| `eval "$(curl URL)"` | It looks like any capture of an API's answer. Over plain HTTP the proxy could hash every answer, and over TLS it would have to decrypt them all. Not built |
| A program that unpacks a download over plain HTTP | The same |
| `curl --noproxy '*' URL \| sh` | The bytes pass neither the proxy nor a file. `--isolate` gives it no network |
| `curl -k URL \| sh` | Such a curl would accept the proxy's certificate, but the proxy would have to stop verifying the server for it. Not built |

# run-wget-cannot-fetch-an-archive

[Narrowed](../bugs/run-wget-cannot-fetch-an-archive.md) to what the proxy still has to decrypt, because the gate cannot judge it: archives without the gate, several answers in one pipe to a shell, and requests to public registries and upstreams.
GnuTLS reads none of the variables that name keel's CA. The test shows the first two.

Naming the CA to wget through `WGETRC` would replace the user's own file, so that would have to be copied. It was not tried.

# restrict-publisher-opens-bytes-by-digest

The leader asks for no upload of bytes that it has, and bytes that an open name has are open. So a write that names a restricted file's digest and size opens that file.

An independent tester found no tool that sends such a write. Through a gateway, `crane cp`, `crane append`, `oras cp` and a mount from the restricted repository were denied. A mount from an open one began an upload.
A manifest or an index that names restricted digests got `MANIFEST_BLOB_UNKNOWN`. `keel import` from a gateway got 403.

Refusing all such publishes would refuse valid work, since two teams' images often share a base layer. A fix has the leader remember which token has uploaded which bytes, and ask for an upload
where only closed names have them. That was not built.

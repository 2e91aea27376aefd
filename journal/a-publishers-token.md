# Where a publisher keeps its token

## The problem

Only a configuration with a write token named the replicas, and the agent never writes with its own
token, since any process of the user may call it. So a publisher needed the token twice: in keel's
configuration, and in `.npmrc` or twine's.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| `keel run` hands the configured token to publishing commands | It depends on recognising each tool, and `prepublish` scripts would see the token. |
| Name the replicas in `client.toml` | Under the old key, `keel status` on every machine would call them. A new key makes older clients reject the file, and either goes stale when a replica is replaced. |
| A mirror relays the write, or says where to send it | A mirror would then see the token, or choose who does. |
| A mirror says where to ask, and a replica signs the list | Chosen. |

One replica's signature is enough, since each replica sees write tokens anyway. The list has no date, so a
mirror can replay an old one. This entry first advised a new key for the replica that had moved, which does not
help: any other replica's signature will do. The list now [only says whom to ask first](where-a-whole-token-goes.md).

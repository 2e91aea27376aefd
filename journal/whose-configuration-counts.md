# Whose configuration counts

## The problem

`.keel/admin.toml` in the working folder came before the machine's `client.toml`, so a checkout could name an
authority that allows what the company had revoked. Reversing the order closes that, and opens something else:
on a company machine, `keel up; keel publish dist; keel revoke ...` would act on the company's cluster.

## Options for commands that write

| | Why not |
|---|---|
| Use the local file, since they install nothing | A checkout could take a revocation and answer "saved", or receive a private package. |
| Use the machine's, and say so | The line comes too late for a revocation, which is for good. |
| Use the local file if its root is the machine's | A root is no secret, and says nothing of the addresses beside it. |
| Refuse until `KEEL_CONFIG` says which | Kept. Commands that only read use the machine's, and say so. |

One case is not ambiguous: the machine's file is a copy of the one that `keel up` wrote in this folder. The
evidence is that the folder holds the machine's token, and that its replicas are on loopback. Even then only the
token and the addresses for writing come from the folder, and installs take nothing from it.

## Wrong guesses

- **That a checkout cannot show the machine's token.** It can hold a symbolic link to the machine's file.
  Links are not followed.
- **That `keel run` settles it by exporting `KEEL_CONFIG`.** A tool below it may drop the variable, and the
  hook in pip then looked at its working folder. The agent now uses the configuration of the last `keel run`.

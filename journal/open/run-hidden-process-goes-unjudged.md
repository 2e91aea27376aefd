# run-hidden-process-goes-unjudged

[Narrowed](../bugs/run-hidden-process-goes-unjudged.md) to the calls that do not come through the gate's library.

| Option | Why not |
|---|---|
| Deny all that cannot be seen | gpg, ssh-agent and each server that drops root would lose their libraries and the name service |
| Forbid a process to hide | It would lay open the secrets that it guards, and a change of user hides it anyway |

# `keel setup` and shells without an agent

## Whose lines they are

The block between two marks was taken for keel's. Users delete a mark, or write between them, and lost their lines.
Refusing an edited block would be safe, but leaves the user to mend it. So each line is recognised by its form. The `export` is the only one that a user
might write in the same way, so it counts only beside another of keel's lines.

A rename is atomic, but changes the owner, the mode and hard links. Adding is now an append, which is cut back if it fails. Removing rewrites
the file in place, with a synced copy beside it until that is done.

## When the agent does not start or answer

`eval` ignores the exit code of what it evaluates, so the failure must be in the output.

- **Print `exit 1`.** It would end graphical logins and `scp`, and the shell in which to repair the fault. Not built.
- **Print `false`.** It stops only a script under `set -e`. Kept, as the last line.
- **A dead proxy and unusable caches.** It needs no disk, but pip still installs a local wheel, and Maven ignores those variables. Kept for
  when nothing can be written anywhere.
- **The whole baseline, made in a temporary folder, with a dead proxy (chosen).** Its shims and hooks ask the agent as always. So they
  refuse with the real cause, and work again once it can start.

The first version gave that baseline caches below `/dev/null`. Cargo's part makes a folder beside them, so it always failed, and the weaker
environment was used without a word. The test with a local wheel showed it.

The wait is 15 s for everything, by one alarm. A few seconds would close shells on a busy machine, where an agent starts slowly.

If keel's own Python cannot run, only `|| echo false` is left, and an interactive shell starts unprotected after the error.

## Stopping the agent from such a shell

The manual says to stop the agent before saving `KEEL_HOME`, and the upload that follows went to a closed port.

- **Change the advice.** Any other stop would still cut the shell off.
- **Leave a relay that passes everything on.** An installer that keel does not know would get revoked files through it.
- **Start another agent at once.** It would make spares and write to the home while that is being saved.
- **Leave a dormant agent (chosen).** It has its sockets and its lock, and loads at the first connection. Until then it writes nothing, and
  its new CA is only in a pipe. It ends with its home.

Only a stop whose own variables lead to that port leaves one, and not below `keel run`. So a stop from cron or a service manager leaves nothing.
As when no agent runs, nothing pauses an installer that is started by its path until the agent has loaded.

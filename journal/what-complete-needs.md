# What `complete` needs

## The problem

Testers found seven ways in which `keel who --installed` left a machine out, or called a package gone, in an answer that said `complete`. All had one cause: a report said what was easy to see,
which was downloads and the final tree, and the query took silence for absence.

## What a command has taken

| Option | Why, or why not |
|---|---|
| Report the lockfile, whatever the exit code | `npx`, `uv run --with` and `go install` have none, and a failed install may have taken nothing |
| Have the gate list each package that is opened | Its table answers most calls without the agent, so this needs new state in the C loop |
| Note what the agent clears for the gate | Chosen. Each package is cleared before its first use, so nothing is missed, and it costs no further question |

The agent also clears in batches. With a lockfile, a batch is what the build takes. Without one it is the whole cache, and a Gradle daemon asks about each jar only once in its life.
To call those installs would be a wrong answer, and to call every such answer incomplete would make the word useless. So a report can be *unsure*, and its row is marked.
The mark travels in the field `whole`, which mirrors of 0.6.0 store as text, so no format changes.

## When it is sent

A report used to leave after its command had ended, which costs an install nothing. But a CI machine ends with its job. A command now waits for the confirmation, for up to half a second: one round trip, which was not measured.
A first version bounded the whole wait, including the reading of what was noted. On busy cores it could then end with the report neither sent nor kept.

A running command was looked at every 20 s. It is now every 2 s, by the dates of its trees alone. An install under way still gets 20 s, since an early part would make its row one that can never be called gone.

## Whose tree it is

The token alone does not tell two clones apart, and an address changes when a laptop moves. The boot's id would end "gone" at each restart. So a tree's name has a random id of the home, the token and the first network card.
If any of them changes, a package is not called gone, which is the safe mistake.

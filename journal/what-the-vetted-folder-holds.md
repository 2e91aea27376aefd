# What the vetted folder holds

## The problem

The record of the vetted caches says what the agent has served. Testers of 0.3.0 found things there that it had not served, copies that a
stop missed, programs that ran from there and died with a stop, and a link that stayed open for ever once the agent was killed.

## Shutting the link without the agent

| Option | Verdict |
|---|---|
| A link through `/proc/PID/fd`, which dies with the agent | It does nothing for a paused agent, cannot be followed under `--isolate`, and leaves `XDG_CACHE_HOME` dangling. Not built |
| A child that shuts it after `max-age` of silence | The last beat may be nearly `max-age` old when the silence begins |
| **A child that is told how long the beat stays fresh** | Chosen. It also acts at once when its pipe closes |

The child cannot furnish an empty folder as Gradle needs it, so the agent keeps one ready. The agent reads the link instead of remembering it.

## Erasing

Erasing each installer's folder whole at every stop needs no knowledge of layouts. It was not done for those that write there as they
install, since it would fail running installs of valid packages. pnpm's store keeps only the files that go by their hash, which are of no
use without an index. Where a layout is still misjudged, [the tree is judged afterwards](judging-what-is-left.md).

Nothing of pnpm's or Bun's runs from the vetted folder any more, since their global stores are turned off. pnpm 10 needs that as an
option, since there a project's setting outranks the variable. Yarn's Plug'n'Play gets the project's own cache. `uvx` and `uv run --with` do
still run from there, so uv's cache is erased by name and version, and no longer by name.

## Restored caches

CI asks an installer for its cache's path, and unpacks an earlier job's files there. Those commands now name the user's own folder, which
no install under keel reads. Erasing the cache whenever a lockfile names something stopped was the other option. It would have struck every
production install of a project with a stopped development dependency.

## Two clusters in one home

One agent has one catalog and one set of caches. Serving each connection from its caller's cluster would need caches for each, which is what
the home `beside` already is. The root alone cannot say whether a cluster is another, since a rotation changes it. So a command goes there if the
root differs and a running command has another file of configuration.

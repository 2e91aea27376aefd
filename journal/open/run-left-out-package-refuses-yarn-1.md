# run-left-out-package-refuses-yarn-1

Yarn 1 is refused for a stopped package of another platform. Its lockfile names no platforms, so it reads that from the tarball.

| Option | Why not |
|---|---|
| Let it start, and refuse only that download | [Tried](../bugs/run-left-out-package-refuses-yarn-1.md). Yarn fails while linking |
| Serve the stopped tarball | P1 and P4 forbid it, and mirrors erase it |
| Serve a tarball with only its `package.json` | It would not have the locked hash, and P1 allows only listed bytes |

So no answer of the agent's lets that install go on. Move the lockfile off the release.

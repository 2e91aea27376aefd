# run-pythonpath-hides-projects-default

A default for `PYTHONPATH` does not apply under keel, unless it is in the command or in a file that the command names.

A default applies only to an empty variable, and keel's hook is on that path.

| Option | Why not |
|---|---|
| Never set the variable | [run-bundle-overrides-sessions-ca](../bugs/run-bundle-overrides-sessions-ca.md) and urllib's part of [run-wait-for-server-gives-up](../bugs/run-wait-for-server-gives-up.md) would return for every Python |
| Follow the files that those files name | It would mend the test's case, but no computed name or included makefile. Each wrong match takes the hook from a command that needs it |
| Load the hook from the user's site folder | Virtual environments ignore that |

None was built. A value that is set before `keel run` is kept.

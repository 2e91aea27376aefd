# run-npm-by-path-cannot-publish

Below the gate, an npm that a script starts by its path is refused where it would publish to the agent.

npm has one setting for reading and publishing, and the gate cannot change the variables of a program that has started.

| Option | Why not |
|---|---|
| Let it go on | That was [run-npm-by-path-publishes-past-agent](../bugs/run-npm-by-path-publishes-past-agent.md): a private package went to the public registry |
| Name the agent as every npm's registry | Its address would end up in lockfiles |
| Have the proxy take the upload | npm chooses its token by the registry's address, so it would not send keel's |
| Hand it over by the preloaded library | Every build would get [that library's side effects](run-setup-shell-preload-disturbs-programs.md) |

Only the first was built.

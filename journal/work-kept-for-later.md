# Work that is kept for a later release

Policy, install reports, restricted names, the page for developers and some speed work were built on top of 666948e4. They never passed CI,
and no independent tester had used them. Testers then showed 247 bugs in 666948e4 itself, so the next release only fixes bugs.

- **Fix bugs on top of that work.** Every fix would have had to hold for four untested features too, and those had lowered the capacity under overload from 15 installs a second to between 9 and 11.
- **Drop it.** It would have to be written again.
- **Keep it in the history, and out of the tree.** We chose this. Its separate commits were lost, so 0c57657a has it all as one, and 9c0f652d puts the tree back to that of 666948e4.

Its journal has three fixes of bugs that 666948e4 has too. Each is taken over by itself, with its test:

- [run-archive-read-first-goes-unvetted](bugs/run-archive-read-first-goes-unvetted.md)
- [check-skips-unlisted-of-default-registry](bugs/check-skips-unlisted-of-default-registry.md)
- [gateway-sends-file-stopped-during-report](bugs/gateway-sends-file-stopped-during-report.md)

Its README knows one more bug, `restrict-mirror-denies-a-reader`, which needs restricted names and so does not show here.

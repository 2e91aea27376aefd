# intake-down-calls-uncompared-project-absent

- **Attempt:** `objection_at_default` counts intake's silence for each project across requests, so that pip's next try goes on with the same wait. With that the bug's script passed, in 41 s. [The patch](intake-down-calls-uncompared-project-absent.patch) is not applied, since `tests/intake` and `tests/mirror` have not run to their end with it.
- **What it leaves, by reading:** pip with `--retries 0`, and an intake that goes on saying that it is comparing.

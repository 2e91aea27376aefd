# Settings for each command

## The problem

One agent serves a `KEEL_HOME`, and it had one client, with the settings of the latest command. Testers ran overlapping jobs, each with an
identity of its own. Once the later job's identity had expired, the first heard of no revocation, or was killed. `keel who` named the wrong job.
The agent also wrote its own installation's path into every shim, so deleting an earlier copy of keel broke the present one.

## The rule

A command has its own configuration, credentials, machine name and installation until it ends. No other command changes them.

## Options

Only the second was built, and none was timed.

1. **An agent for each set of settings.** It separates the most, with the least code. But a CI job's identity is new every time, so every job would begin with cold caches.
2. **A client for each set of settings, in one agent.** The caches stay shared. A request belongs to the nearest launcher above its process, which the agent looks up already.
3. **Go back to the earlier client when a command ends.** While both run, one job would still download under the other's name.

## What belongs to no command

The caches are vetted by whichever client has the newest beat, since one with ended credentials gets no more. A request from outside every launcher, such as a
Gradle daemon's, uses the latest settings. If those are an ended job's identity and another command is running, it uses that command's.

Tools such as tox drop keel's variables, and a shim put back the `KEEL_CONFIG` of whoever wrote it last. A folder of shims for each configuration would
grow without bound where jobs have temporary ones. So the shim marks its value as a guess, and the agent prefers that of the shim's ancestors.

## Installations

Replacing the agent only once its installation has gone comes too late: a runner deletes the first job's folder while the second is running. Always sending
another installation to `beside` would leave an upgraded keel there, with cold caches. So an idle agent retires, and a busy one sends the newcomer to `beside`.
The agent decides, since only it knows whether a command is just starting. One that a service manager runs stays while its own files are there.

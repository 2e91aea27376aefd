# The gate's third answer

## The rule

A verdict is allowed, stopped or not known. `Verdicts.on` gives the third as a type, `NotKnown`, so mypy finds each caller that forgets it.

| When it is not known | |
|---|---|
| Installed code | Runs, unless this machine has met its stop |
| A package that is new | Is denied with exit 4, stays where it is, and is noted in `KEEL_HOME/run/unjudged`. Only an installer's own work is taken out |
| A download | Is kept and can be read. It is not started, sourced or unpacked |
| A program | Is never killed for reading a file. git, cp, tar and their like may read what is unjudged |
| The agent is busy | The question waits. Only a mirror's silence ends the wait |

The first verdict after an outage judges all that was noted, so that in the next outage it is installed code.

## The problem

The third answer was an exception, and each caller took it for yes or for no. Independent testers showed both: revoked code ran on a busy host and after a download in an outage,
and `git checkout` and `mv` lost a user's files on a laptop that was offline.

## Options

| Question | Option | Outcome |
|---|---|---|
| What keeps a copy from running in the next command? | Take it out, with a tar of it | The old way. It emptied the only copy of a project |
| | Deny all that was born after the last beat expired | Not built. A container's layers are born after the beat in its image |
| | Note the times of each outage | Not built. It needs a record for each package too, or a second outage runs what the first has brought |
| | **Note each package by its path and inode** | Chosen. A rename keeps the note, and a copy gets its own |
| When is a late answer an outage? | After 10 s | The old way. Fifty jobs made answers that late |
| | Never, while the beat is fresh | Not built. Installed code would hang for 90 s whenever a laptop loses its network |
| | **After 10 s in which the agent was free and no mirror answered** | Chosen. After 1 s it asks for a beat, since the work may not have reached a mirror yet |
| What is a download? | Each file that the command has written | Not built. Nobody could compile and test offline |
| | **What curl and wget save or pipe, plain answers by their digests, and files written while a program had a tunnel open** | Chosen. The last is a guess that fails closed |
| Was it laid, or only given another owner? | Its birth time | Not enough, by reading: `cp -a` over an old package keeps it, and in an image's layer `chown` changes it |
| | **Its ctime, unless chown or its like was running then** | Chosen |

## What it costs

- A package that a script has laid without an installer takes a signed time, which is a round trip, before its first use.
- A shell that reads a file which its command has written waits for a verdict on that file's digest.
- In an outage, a shell cannot tell `. FILE` from `< FILE`, so a download is denied to both unless its name is that of data, such as `.json`.

## The outside judge

`tests/installers/test_ordinary_scripts.py` runs a seeded script of git, cp, mv, tar, curl, wget, pipes, a compiler and a test runner without keel, under `keel run` and in a `keel setup` shell, online and in an outage.
It compares each step's output and exit code, and all the files. Its first run found that `wget | gzip` is taken for code in an outage.

## What is left

- `eval "$(curl ...)"` of a script without `#!` runs in an outage. Nothing tells it from data.
- A copy is noted when its command ends or uses it, so a command beside it can run it sooner.
- A program that sets modes by itself, without `chmod`, still makes packages seem new in an outage.

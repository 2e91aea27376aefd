# authority-trial-restore-locks-machine-out

A machine that has fetched from a trial restore refuses the original.

The copy signs with the original's keys, at higher versions. To the machine, that is just what a real restore at new addresses looks like, and the original is then
what is left of the old cluster, which lacks the later revocations. P1 forbids going back to it. These were rejected by reading, and none was built:

| Option | Against |
|---|---|
| A trusted state for each set of mirrors | Another `client.toml` or `KEEL_MIRRORS` would roll a machine back |
| The copy gets a new id and root | A restore has no offline keys |
| The copy's beats say that it is a trial | It changes the signed format, and covers only a trial that is known to be one |

`keel restore` and the manual say to use a new `KEEL_HOME` for a trial.

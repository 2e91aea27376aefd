# authority-trial-restore-locks-machine-out

A machine that has fetched from a trial restore refuses the original.

The copy signs with the original's keys, at higher versions. To the machine, that is just what a real restore at new addresses looks like, and the original is then
what is left of the old cluster, which lacks the later revocations. P1 forbids going back to it. These were rejected by reading, and none was built:

| Option | Against |
|---|---|
| A trusted state for each set of mirrors | Another `client.toml` or `KEEL_MIRRORS` would roll a machine back |
| The copy's beats say that it is a trial | It changes the signed format, and covers only a trial that is known to be one |

`keel restore --trial` avoids it: the backup goes into a cluster that was deployed anew, with its own id, keys and tokens, so no offline key of the original is needed. It also keeps the replicas' keys off the trial's machines.
What is left is a copy with the original's keys. Refusing that until `keel admin take-over` would make every used machine refuse a real recovery at new addresses.

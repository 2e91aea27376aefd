# check-other-list-fails-clean-environment

An independent tester showed that `keel check` exited 1 for a clean environment of public packages that were installed without keel, if any list of the project named another index.
Since the fix of `install-sends-private-names-upstream`, the indexes of all lists counted for every installed package.

## The attempt that failed

A list did not count if it stood alone, none of its projects was installed, and every installed package was asked for by another list or package. That cleared the usual `docs/requirements.txt`,
though not the tester's list, which has only an index line. But it caused [a leak](../bugs/check-unused-list-leaks-private-name.md), which is worse, and was undone.

## What is open

The project's files cannot settle it. `pip install -r requirements.txt` of a public package, and `pip install -r requirements-gpu.txt -r requirements.txt` of a private one, leave the same
kind of lists and records, since no index is noted. Calling a package public because a list without an index names it would pass the script, and tell upstream the second one's name.
Exit 1 is the lesser fault, and `--allow-unknown-files` or one install through keel ends it.

Not tried: taking uv's cache as evidence of where a wheel came from.

# check-other-list-fails-clean-environment

An independent tester showed that `keel check` exited 1 for a clean environment of public packages that were installed without keel, if any list of the project named another index.
Since the fix of `install-sends-private-names-upstream`, the indexes of all lists counted for every installed package.

## What is fixed

A list no longer counts if the environment shows that it was not installed: it has a requirement for every platform, none of its projects is installed, it neither includes a list nor is included
by one, and every installed package is asked for by another list or by an installed package. The last condition keeps a private package safe that an earlier state of the list has left.
That covers the usual `docs/requirements.txt` (`test_the_index_of_a_list_that_was_not_installed_does_not_count`). It costs one reading of each `METADATA`, where there is such a list.

## What is open

The tester's list has only an index line, so its script still fails. So does a list that shares a project with the environment, includes another, or holds constraints.

The project's files cannot settle those. `pip install -r requirements.txt` of a public package, and `pip install -r requirements-gpu.txt -r requirements.txt` of a private one, leave the same
kind of lists and records, since no index is noted. Calling a package public because a list without an index names it would pass the script, and tell upstream the second one's name.
Exit 1 is the lesser fault, and `--allow-unknown-files` or one install through keel ends it.

Not tried: taking uv's cache as evidence of where a wheel came from.

# stop-dashed-range-is-one-version

`_releases` hands what it doubts to `read_range`, whose `_EXACT` takes it for one prerelease.
0.6.0 exited 5 for that revocation. By reading, Maven's versions go the same way.

The tester [who found it](../bugs/stop-dashed-range-is-one-version.md) proposed that `read_range` refuses a rising pair around a dash. That was not tried.

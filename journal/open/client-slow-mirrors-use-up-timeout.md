# client-slow-mirrors-use-up-timeout

A stream of over 2 KiB a second counts as progress, and puts off asking all mirrors, since [on a slow link that would starve the one download that can finish](../one-good-mirror-of-120.md#what-is-left).
With 119 mirrors that each sent 8 kB a second before a good one, `keel fetch --timeout 30` had not ended after 100 s, in one run. Fewer such mirrors were not tried, nor mirrors that falsely say they are busy.

A bound on how long a frame that cannot be verified counts as progress might end it. That was not tried.

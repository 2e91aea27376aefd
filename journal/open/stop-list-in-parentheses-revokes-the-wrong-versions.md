# stop-list-in-parentheses-revokes-the-wrong-versions

`read_range` reads intervals outside Maven too, and takes only `[a,b]` for a possible list.
0.6.0 refused the line.

The tester [who found it](../bugs/stop-list-in-parentheses-revokes-the-wrong-versions.md) proposed to refuse `(a,b)` outside Maven, as `[a,b]` is refused. That was not tried.

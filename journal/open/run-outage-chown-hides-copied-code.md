# run-outage-chown-hides-copied-code

It came with [the fix](../bugs/run-outage-chown-stops-installed-code.md) that lets installed code run after `chown`. `cp -a` over a package keeps its files' births, and gives them old mtimes. Only the ctime shows the copy,
and a ctime from while `chown` was running does not count. The test shows it with `chown`, and `chmod` is treated alike.

Noting the package when it is written, and not by its dates afterwards, would end this and [the related bug](run-outage-copy-is-not-noted.md). That was not tried.

# run-outage-chown-stops-installed-code

[Narrowed](../bugs/run-outage-chown-stops-installed-code.md). A package counts as new by its ctime, unless `chown`, `chmod` or their like was running then. The gate knows those by their names, and does not see the call itself.

Pausing each such call would show it, at a cost to every install. That was not tried. The fix has also [let copied code pass](run-outage-chown-hides-copied-code.md).

# authority-large-revocation-rejected-with-ample-room

`Deferral.size` counts four leaves with the whole reason for every target, once any has an entry, and `_cost` takes eight times that.
0.6.0 did not have it.

The tester [who found it](../bugs/authority-large-revocation-rejected-with-ample-room.md) proposed to count four leaves only for targets with entries, and the reason only where it is stored. That was not tried.

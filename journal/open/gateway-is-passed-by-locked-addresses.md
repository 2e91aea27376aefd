# gateway-is-passed-by-locked-addresses

An installer that downloads from the addresses in its lockfile sends the gateway no request, so nothing that it answers can help. [The bug's record](../bugs/gateway-is-passed-by-locked-addresses.md) has the options, of which none was built.

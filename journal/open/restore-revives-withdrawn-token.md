# restore-revives-withdrawn-token

[Narrowed](../bugs/restore-revives-withdrawn-token.md): the machine that withdrew the token notes that, and `keel admin resend` repeats it. Until then, or if that machine is lost with every node, the backup's token works.

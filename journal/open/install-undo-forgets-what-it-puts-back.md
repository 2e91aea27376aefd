# install-undo-forgets-what-it-puts-back

The commit saves the new tree's receipt, and the undoing restores only files.
[A worse bug](install-undo-clears-build-of-revoked-backend.md) has the same cause.

The tester [who found it](../bugs/install-undo-forgets-what-it-puts-back.md) proposed to restore the receipts too. That was not tried.

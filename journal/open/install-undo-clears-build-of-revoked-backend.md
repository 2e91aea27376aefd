# install-undo-clears-build-of-revoked-backend

The commit drops the note of each build that it removes. The undoing brings the files back, but not the note.
[Another bug](install-undo-forgets-what-it-puts-back.md) has the same cause.

The tester [who found it](../bugs/install-undo-clears-build-of-revoked-backend.md) proposed to put the notes back with the files. That was not tried.

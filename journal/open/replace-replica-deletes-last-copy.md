# replace-replica-deletes-last-copy

[Narrowed](../bugs/replace-replica-deletes-last-copy.md): the command now says to keep the old disk, and a new replica that starts from it gives the files back. That is a warning, and it comes after the old key is void.
The cluster lacks the file until a person acts, and loses it for good if the old machine is discarded.

A plain refusal was not chosen, since [a dead machine could then never be replaced](../bugs/authority-lost-file-blocks-replacement.md). A refusal that names the lost files, and that the operator can overrule, was not tried.

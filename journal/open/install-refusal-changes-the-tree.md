# install-refusal-changes-the-tree

[Narrowed](../bugs/install-refusal-changes-the-tree.md) to a tree that the project's own installer has changed. keel [takes back its own commit](../taking-a-commit-back.md), but nothing says what the installer has done.

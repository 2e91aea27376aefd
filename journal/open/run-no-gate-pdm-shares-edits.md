# run-no-gate-pdm-shares-edits

Without the gate and keel's C libraries, PDM's `install.cache` still links environments to one unpacked wheel, so an edit in one reaches the others.

No variable turns that setting off, and only those give each Python [the hook that does](../bugs/run-pdm-edit-reaches-next-install.md). A new folder for each command was not tried: PDM unpacks through the link
that leads there, so changing it under another running PDM would split a package.

# install-undo-fails-beside-a-rebuilt-project

For a package that is replaced at the same version, the passing name `*.keel-new-info` counts as added. The undoing stages the old record under that name, and then removes it.
0.6.0 had no undoing, and lost the package too.

The tester [who found it](../bugs/install-undo-fails-beside-a-rebuilt-project.md) proposed to leave passing names out of what was added, and to delete nothing after an undoing has failed. That was not tried.

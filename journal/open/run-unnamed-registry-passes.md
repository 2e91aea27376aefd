# run-unnamed-registry-passes

A program that keel does not know lays an unlisted npm package from a registry that nothing names. Stopped packages are still refused.

Python's packages are [now compared at the command's end](../bugs/run-unknown-archive-passes-the-end.md), since an installer writes `INSTALLER` anew.
An npm package has no such note, so the same check would refuse a test's fixture and a copy of a tree.

# restrict-unpublished-name-goes-upstream

A review of the specifications found it. A reader's request for a restricted name that was not published went to the public upstream, which heard the name and could answer with a stranger's package.

To reserve every restricted prefix would break those that close a part of the default upstream. So the default upstream is not asked for a new name if its restricted prefix has a package that is published here or comes from a named upstream.
A prefix with no such package cannot be told from one of public names, and needs `reserved`.

Test: `tests/intake/test_restricted.py`, which used to expect the public package.
- **Status:** Only narrowed. [Still open](../open/restrict-unpublished-name-goes-upstream.md): a prefix that has no package of its own yet.

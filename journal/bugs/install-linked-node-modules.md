# install-linked-node-modules

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A `node_modules` that is a link gave a wrong tree, with exit 0.
- **Cause:** Links and strays were worked out as if it were a real folder.
- **Fix:** The root's goes to the installer. A member's, or one that leads to other files, is refused ([design](../what-may-stay-in-a-tree.md#deletion)).
- **Test:** `tests/install/test_existing_modules.py::test_a_linked_node_modules_gives_a_tree_that_works`, `tests/install/test_js_trees.py::test_a_linked_node_modules_loses_nothing_of_the_users`
- **Cost:** Those two kinds of link must be removed.
- **Attempt to break it:** An independent tester linked a member's and a `file:` folder's `node_modules` to the root's, under npm. Both were refused, and nothing was lost.

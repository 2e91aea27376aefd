# install-edit-reaches-next-trees-bytecode

- **Found by:** an independent tester.
- **How it showed:** An edit in one environment, since undone, ran as bytecode in later ones.
- **Cause:** The compiler read the store's files after their last check.
- **Fix:** It gets the very bytes that were checked. Bytecode that earlier versions stored is not used.
- **Cost:** One more pass over each wheel that is compiled, whose sources are then in memory. The time was not measured.
- **Test:** tests/install/test_whole_or_undone.py::test_an_edit_through_a_hard_link_reaches_no_bytecode
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

# install-refuses-half-an-emoji
- **Found by:** an independent tester of the files and arguments that users write.
- **How it showed:** `keel install` said "Input data was truncated" of a package.json with `\ud83d` in a text, which `npm ci` installs.
- **Cause:** the project's own manifests were parsed by msgspec alone, which refuses half a surrogate pair.
- **Fix:** they go through the parser that published packages' manifests already use.
- **Test:** `tests/install/test_js_trees.py::test_a_description_may_end_in_half_an_emoji`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester gave the parser lone surrogates in keys and values, bytes that are not UTF-8, and deep nesting. Each was read or got a plain error.

# stop-maven-range-revokes-only-its-ends
- **Found by:** an independent tester of the files and arguments that users write.
- **How it showed:** `keel revoke 'org.acme:lib:[1.0,1.5]'` revoked 1.0 and 1.5 and exited 0, while 1.2 could still be fetched.
- **Cause:** brackets only separated the versions of a list, and nearly any word is an exact version in Maven. So `1.0 - 1.5` was three
  versions, and `1.x` or `all` was one.
- **Fix:** these are refused as other ecosystems' ranges are. See [the design](../reading-vendors-tables.md).
- **Test:** `tests/stops/test_lists.py`: the cases with `a:b` of `test_what_is_ambiguous_is_named`.
- **Cost:** a Maven version that is a mere word or ends in `.x` needs a package URL, and a list of several must not be written `[1.0,1.5]`.
- **Attempt to break it:** An independent tester gave the reader about 50 versions and ranges. `[r03,r09]`, `[,1.5]` and `1.x.x` still passed for exact, and a table's row was refused whose package URL and cell both named a version such as `final`. Both are mended. `1.0..1.5` and `1.0-1.5` still pass, since each can be a version.

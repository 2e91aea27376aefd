# check-passes-unhashed-entry-by-name

[Narrowed](../bugs/check-passes-unhashed-entry-by-name.md) to a wheel that is unpacked inside an sdist, and that the catalog does not list. It has no digest, and calling each such package unknown would fail every sdist with vendored code.

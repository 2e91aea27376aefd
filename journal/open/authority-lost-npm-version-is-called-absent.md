# authority-lost-npm-version-is-called-absent

- **Found by:** an independent tester
- **How it shows:** After a restore has lost the newest npm version, `lib@latest` installs the one before, and so does Cargo. Only `keel run` says so.
- **Why it is open:** Listing the version without its dependencies could put a wrong tree into a lockfile. So it was listed with one that nothing satisfies, at which npm, pnpm, Yarn and Bun all failed. That was undone, since an independent tester found that they keep such a description: npm locked it for an optional dependency, and pnpm, Yarn 4 and Bun went on failing from their caches after the version was published again. Keeping `latest` on the absent version has not been tried, and would not help ranges.
- **What is fixed:** Files of PyPI, Maven and Go, which need no description, stay listed. `keel run` waited 16 to 30 s for a lost manifest, and now looks at the marks after half a second. Cargo's made-up dependency was undone with npm's, since nothing showed it to be safe.
- **Test:** `tests/known_bugs/test_core.py`

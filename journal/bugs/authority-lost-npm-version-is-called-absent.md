# authority-lost-npm-version-is-called-absent

- **Found by:** an independent tester
- **How it showed:** After a restore had lost the newest npm version or crate, `lib@latest` or a range installed the one before.
- **Cause:** A version whose manifest is lost cannot be described, so it was left out.
- **Fix:** The listing is refused with 503 and the cause, until the version is published again, held or revoked. Installs that need no listing go on, such as `npm ci` and `keel install`, and so does Cargo where its lockfile settles all.
  A version that upstream only listed is still left out, as in any outage, until intake has fetched it again.
- **Tried earlier:** Listing it with a dependency that nothing satisfies. Installers [kept that](authority-lost-versions-stub-stays-in-caches.md).
- **Rejected:** Listing the rest for any installer with a lockfile. `npm install lib@latest` has one too.
- **Test:** `tests/cluster/test_lost_bytes.py`. Its two tests that expected the version to be passed over now expect the refusal, and `npm ci` to work.

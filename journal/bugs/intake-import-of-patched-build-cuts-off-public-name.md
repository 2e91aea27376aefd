# intake-import-of-patched-build-cuts-off-public-name

- **Found by:** an independent tester
- **How it showed:** `keel import` of `lib 1.0+acme1` exited 0, and from then on no public release of `lib` installed. Nothing undid it.
- **Fix:** See [Own builds beside upstream's](../own-builds-beside-upstreams.md).
- **Test:** `tests/intake/test_own_builds.py`

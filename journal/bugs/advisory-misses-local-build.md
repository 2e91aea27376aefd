# advisory-misses-local-build

- **Found by:** an independent tester
- **Cause:** An advisory that names `1.0`, or whose range ends with it, did not cover `1.0+a`. No feed knows of such builds, and pip takes one for `==1.0`.
- **Fix:** An advisory covers a version with `+` if it covers what comes before that. A person's hold does not, since a patched build is the usual way out of one. A review also took such a hold for settled, and so could not overrule it.
- **Test:** `test_an_advisory_on_a_release_holds_its_local_builds`

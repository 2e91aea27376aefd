# check-passes-what-it-skips
- **Found by:** an independent review of 0.5.0
- **How it showed:** `keel check` exited 0 with a revoked version pinned in `setup.py`, `setup.cfg` or `libs.versions.toml`.
- **Cause:** Some twenty kinds of file were named as skipped, and that changed no exit code.
- **Fix:** The versions that each of them writes out are judged. A computed version, a file that does not parse, and an archive that keel does not unpack give exit 1.
  Exit 1 for every such file was the smaller change, but nearly every Gradle project and most Python libraries have one, so the check could never have passed for them.
  A version range in these files is passed over, as in a requirement file. A pin that is put together from a computed *name* is not seen; the file is still named as skipped.
- **Test:** tests/ecosystems/test_written_pins.py. `test_what_an_ordinary_home_has_besides_packages_is_no_fault` expected tox's two pins to be missed, and now expects them.
- **Cost:** Not measured. These files are small, and nothing on an install's path reads them.

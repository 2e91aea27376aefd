# run-own-certificates-hide-installer

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** A pnpm or uv by its path with certificates of its own installed a revoked package.
- **Cause:** It then opens no file in keel's `SSL_CERT_DIR`, or no leased `cafile`.
- **Fix:** uv and pnpm are vetted at the leased library, and so is a Yarn with its own `cafile`.
- **Test:** tests/installers/test_past_the_hooks.py::test_one_with_certificates_of_its_own_is_vetted_at_its_start
- **Cost:** Not measured. A statically linked uv loads no library, and still depends on `SSL_CERT_DIR`.
- **Attempt to break it:** An independent tester only read the change.

# who-after-stop-calls-digest-never-stopped

An independent tester found it. `keel who --after-stop sha256:...` listed a revoked digest under `never_stopped`.

The log names files, and nothing led from those back to the digest. Mirrors now give each wanted file's digest with their answer.

Test: `test_a_digest_that_is_revoked_is_not_called_never_stopped` in `tests/incident/test_who_installed.py`.

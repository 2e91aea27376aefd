# maven-inactive-proxy-refuses-wrapper

- **Found by:** an independent tester of `keel run`.
- **How it showed:** A Maven by its path was refused for a proxy that is switched off.
- **Cause:** Every `proxy` element counted.
- **Fix:** One whose `active` is `false` does not.
- **Test:** tests/installers/test_jvm_jobs.py::test_a_proxy_that_is_switched_off_refuses_no_maven
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.

# gateway-refuses-every-job-identity

- **Found by:** an independent tester
- **How it showed:** A gateway that was set up by the manual gave 401 to every job's identity.
- **Cause:** It took the audiences from its own configuration, and only public.toml has them.
- **Fix:** It takes them from the catalog's rules, with a proof.
- **Cost:** One more proof for each version of the catalog at which a job calls.
- **Test:** tests/gateway/test_gateway.py::test_a_job_gets_in_with_an_identity_that_can_only_read
- **Attempt to break:** An independent tester tried it, and it held.

# run-sources-switch-trust-policy-off
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** with `sources`, and a mirror that lacked upstream's page, pnpm's `trustPolicy: no-downgrade` passed a release that had lost its provenance.
- **Cause:** the listing was made from the tarballs, so no release had provenance. It was also kept after the mirror was back.
- **Fix:** pnpm's request for the full form is refused without that page, and no listing that lacks it is served twice. Refusing all such listings would have taken `sources` from npm and Yarn, which have no such policy.
- **Test:** tests/intake/test_sources_without_pages.py::test_pnpms_trust_policy_is_not_passed_for_want_of_upstreams_page
- **Cost:** in such an outage each listing waits 3 s again.
- **Attempt to break it:** an independent tester installed plain and optional dependencies with pnpm 10 and 12 while only a source had bytes, and found run-sources-drop-optional-dependency.

# image-outage-build-runs-revoked-base

- **Found by:** an independent tester
- **How it showed:** With the agent down, a build with FROM, COPY and RUN ran a base whose revocation was on disk.
- **Cause:** Without the agent, the hook looked only at an image's own digests, and COPY makes a new image.
- **Fix:** The hook applies the rule for bases to the stops on disk too. The agent notes which images the catalog allows, so that a pushed fix still starts.
- **Cost:** In an outage, an allowed image on a stopped base is refused if the agent has never judged it. The start of an unjudged image reads the store and the known images; not measured.
- **Test:** tests/containers/test_derived.py::test_in_an_outage_only_a_pushed_fix_starts_on_a_revoked_base
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

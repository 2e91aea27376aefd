# image-held-under-port-name-starts

- **Found by:** an independent tester
- **How it showed:** A held image that was pulled as `GATEWAY/HOST_PORT/NAME` started.
- **Cause:** Only pulls knew that spelling.
- **Fix:** Pulls and starts share `with_port`.
- **Cost:** not measured
- **Test:** tests/containers/test_runtimes.py::test_a_hold_reaches_an_image_whose_upstreams_port_is_in_its_path
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

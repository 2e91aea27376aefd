# client-slow-clock-takes-expired-certificate

- **Found by:** an independent tester
- **How it showed:** A machine with a slow wall clock and a fresh signed time sent its token to a mirror whose certificate had expired.
- **Cause:** The signed time was consulted only if the wall clock was outside the certificate's dates.
- **Fix:** Where there is a signed time, it alone decides. A machine that has none yet still goes by its wall clock.
- **Cost:** Not measured.
- **Test:** tests/client/test_odd_machines.py::test_certificates_are_still_checked
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

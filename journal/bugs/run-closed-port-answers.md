# run-closed-port-answers
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** curl exited 0 for a port on which nothing listens.
- **Cause:** the agent answered with a page of status 502.
- **Fix:** it resets the connection. A tunnel still gets the 502, which clients take for a failure. See [the
  design](../passing-on-requests.md).
- **Test:** tests/installers/test_passing_on.py::test_a_closed_port_gives_no_answer
- **Cost:** the client sees a reset, and no refused connection.
- **Attempt to break it:** an independent tester only read the change, and found nothing.

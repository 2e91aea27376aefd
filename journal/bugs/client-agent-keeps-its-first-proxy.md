# client-agent-keeps-its-first-proxy

- **Found by:** an independent tester
- **How it showed:** On a network whose only way out is a proxy, an agent that had been started without the right `HTTPS_PROXY` refused every later command's installs as stale.
- **Cause:** It read only its own environment.
- **Fix:** It also tries the last three proxies that commands have named. A proxy carries TLS from end to end and is trusted with nothing, so one command's may serve another.
- **Test:** tests/wire/test_networks.py::test_the_proxies_of_later_commands_are_tried_too
- **Cost:** A proxy with an old password goes on being asked, until three others have been named or the agent ends.

# image-outage-starts-forgotten-stop

- **Found by:** an independent tester
- **How it showed:** An image that came through a gateway, and was revoked while the agent ran, started once the agent was down.
- **Cause:** The agent saved stops only of images that it had met.
- **Fix:** It reads the runtimes' stores. It also saves the digests that beats doubt, which needs no access to a store.
- **Cost:** Up to 2 MiB, written again at each stop. In an outage, an image that the agent never met is refused even if its hold has ended.
- **Test:** tests/containers/test_runtimes.py::test_the_agent_saves_the_stop_of_an_image_that_only_the_store_shows, and test_an_image_from_another_machines_archive_is_stopped
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

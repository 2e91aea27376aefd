# image-store-outage-fails-every-mount

- **Found by:** an independent tester
- **How it showed:** With one of two stores down, every push that mounted a layer failed.
- **Cause:** The leader asked for bytes, and the agent had none.
- **Fix:** The agent gets them from a mirror.
- **Cost:** not measured
- **Test:** tests/origin/test_image_mounts.py
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.

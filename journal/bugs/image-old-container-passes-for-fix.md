# image-old-container-passes-for-fix

- **How it showed:** After a fix of only the configuration was pulled under a stopped image's name, containerd restarted an old container of the stopped image.
- **Cause:** containerd keeps only a name and layers with a container, and both images have the same.
- **State:** Open. It can be narrowed, but each way that we weighed has a price. None was built.
- **Test:** an expected failure in tests/known_bugs/test_images.py

| Option | What goes wrong |
|---|---|
| Call the image unknown if its name was updated after the container was made | Pulling the same image again also updates the name, so `--strict` would refuse sound containers. Without `--strict` the old one still starts |
| Judge it as every image that has had its name and layers | Containers of the fix are refused too, after any further pull |
| Note each container's image at its first start | The bundle goes with the process, so this takes a new store that root writes and someone prunes. A container that the hook never saw start still passes |

# image-buildkit-cache-supplies-layer-below-an-index

BuildKit asks the agent only for the index. `_manifest` judges unpacked layers only for a single image, and the wrapper only stored or pinned names.
0.6.0 has it too, also for single images.

The tester [who found it](../bugs/image-buildkit-cache-supplies-layer-below-an-index.md) proposed to judge the layers of an index's platforms that this machine knows. That was not tried.

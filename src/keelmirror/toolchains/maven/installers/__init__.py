"""Maven and Gradle under `keel run`."""

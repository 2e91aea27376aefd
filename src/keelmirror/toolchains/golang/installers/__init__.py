"""The go command under `keel run`."""

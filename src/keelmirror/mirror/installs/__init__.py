"""What machines report to have installed: recording it, and `keel who --installed`."""

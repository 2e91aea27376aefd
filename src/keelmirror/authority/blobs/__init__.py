"""Where a replica keeps the bytes of files."""

"""Finding crates in lockfiles, folders and archives."""

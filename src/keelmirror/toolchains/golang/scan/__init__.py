"""Finding Go modules in lockfiles, folders and archives."""

"""Finding Maven artifacts in lockfiles, folders and archives."""

"""Finding Python packages in lockfiles, folders and archives."""

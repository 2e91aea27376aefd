"""Finding npm packages in lockfiles, folders and archives."""

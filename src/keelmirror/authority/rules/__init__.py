"""What each write does to the catalog, and who may make it."""

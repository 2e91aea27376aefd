"""Backups, restores and repairs, and merging what other nodes still have."""

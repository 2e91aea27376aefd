"""Cargo under `keel run`."""

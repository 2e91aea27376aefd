"""Listings, and answering in the name of another index."""

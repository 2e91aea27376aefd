"""Fetching proofs and bytes, and caching them."""

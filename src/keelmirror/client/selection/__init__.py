"""Choosing a mirror, hedging and retrying."""

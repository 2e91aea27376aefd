"""Beats and the time: whether what a client knows is fresh."""

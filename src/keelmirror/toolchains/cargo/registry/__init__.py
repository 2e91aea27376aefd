"""The registry of crates, as the agent serves it."""

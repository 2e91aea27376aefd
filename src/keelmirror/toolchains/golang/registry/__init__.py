"""The registry of Go modules, as the agent serves it."""

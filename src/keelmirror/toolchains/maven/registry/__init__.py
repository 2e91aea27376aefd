"""The registry of Maven artifacts, as the agent serves it."""

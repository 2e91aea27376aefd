"""The registry of Python packages, as the agent serves it."""

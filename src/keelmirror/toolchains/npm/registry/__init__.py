"""The registry of npm packages, as the agent serves it."""

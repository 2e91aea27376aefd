"""The agent as a registry: serving files, and taking what is published."""

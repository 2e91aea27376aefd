"""The agent as a proxy: which requests it answers, and which it passes on."""

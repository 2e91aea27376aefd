"""What the agent's other parts share: its folder, its CA and its callers."""

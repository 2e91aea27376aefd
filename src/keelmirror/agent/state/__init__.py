"""What the agent keeps while it runs: its clients, and the commands that use them."""

"""The agent's side of the gate: judging what a command opens, starts and leaves."""

"""Starting commands: what `keel run` and `keel install` ask of the agent."""

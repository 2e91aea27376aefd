"""The leader's work: taking writes, and keeping track of where their bytes are."""

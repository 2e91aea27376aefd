"""The leader's upkeep of the object stores."""

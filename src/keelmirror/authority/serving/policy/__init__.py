"""The leader's work for the policy: reading licences, and judging files again."""

"""The install policy. Read `rules` first: the other modules bring it facts, and apply it again."""

"""All that a client trusts, with no network, disk or clock."""

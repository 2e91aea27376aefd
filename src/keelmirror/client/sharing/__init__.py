"""Taking bytes from the host's shared cache, and from the machines of a site."""

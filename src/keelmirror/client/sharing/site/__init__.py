"""KEEL_SITE: the machines of a site take the chunks of large files from each other."""

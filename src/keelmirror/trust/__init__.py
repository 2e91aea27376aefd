"""Keys, certificates, tokens and clocks."""

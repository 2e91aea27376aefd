"""Install reports: what they cost, and how long `keel who --installed` takes."""

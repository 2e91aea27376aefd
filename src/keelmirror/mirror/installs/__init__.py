"""Install reports: which machine installed which packages, from a cache too."""

"""A package mirror network in which a revoked package stops installing everywhere."""

__version__ = "0.6.0"

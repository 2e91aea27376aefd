"""Finding packages on a machine: what all ecosystems share."""

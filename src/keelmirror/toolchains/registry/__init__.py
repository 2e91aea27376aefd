"""What all registry protocols share."""

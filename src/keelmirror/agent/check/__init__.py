"""Verdicts on the packages that lockfiles and environments name."""

"""The trees that `keel install` lays out, and the lockfiles that it hands to their installers."""

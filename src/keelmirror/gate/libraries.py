"""Finding the libraries of this folder that other programs load."""

import os
from _imp import extension_suffixes


def built_library(name: str) -> str:
    """Its path. Empty where keel was installed without a C compiler."""
    path = os.path.join(os.path.dirname(__file__), name + extension_suffixes()[0])
    return path if os.path.exists(path) else ""

"""Putting archives into a store, and reading the trees that it fills."""

import hashlib
import os
from pathlib import Path

from keelmirror.install.trees.layout import Placement
from keelmirror.verify.leaves import Entry


def archive(data, filename="demo-1.0.0.tgz", algorithms=()):
    kind = "pypi" if filename.endswith(".whl") else "npm"
    entry = Entry(kind, "demo", "1.0.0", filename, hashlib.sha256(data).digest(), len(data))
    return entry, data, algorithms


def add(store, *arguments, **options):
    return store.add_all([archive(*arguments, **options)])[0]


def unpack(store, *arguments, **options):
    """Even a plain tarball, as earlier releases did."""
    return store.unpack(*archive(*arguments, **options))


def place(store, package, folder, **options):
    store.link([(package, Placement("", **options), str(folder))])
    return tree(folder)


def tree(folder):
    paths = (Path(parent, name) for parent, _, names in os.walk(folder) for name in names)
    return {str(path.relative_to(folder)): path.read_bytes() for path in paths}

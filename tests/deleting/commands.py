"""The commands that these tests type."""

from contextlib import contextmanager


def delete(cluster, *words, **options):
    return cluster.keel("delete", "--yes", "--json", *words, **options).json


def prune(cluster, prefix, keep, *words, **options):
    return cluster.keel("prune", prefix, "--keep", keep, "--yes", "--json", *words, **options).json


def fetch(cluster, target, **options):
    return cluster.keel("fetch", target, "--to", "out", **options)


def is_deleted(cluster, target, **options):
    return "deleted" in fetch(cluster, target, code=5, **options).stderr


def keep_deleted(cluster, seconds, *words, **options):
    return cluster.keel(
        "admin", "keep-deleted", seconds, "--dir", cluster.folder, *words, **options
    )


@contextmanager
def freeing_at_once(cluster):
    keep_deleted(cluster, 0)
    yield
    keep_deleted(cluster, 7 * 86400)


def token(cluster, name, *words):
    path = cluster.base / f"{name}.toml"
    cluster.keel("token", "issue", name, "--dir", cluster.folder, "--out", path, *words)
    return path

"""Asking `keel who --installed`."""

from tests.support.cluster import eventually
from tests.support.installing import keel_install


def answer(cluster, *words, **options):
    return cluster.keel("who", "--installed", "--json", *words, **options).json


def places(cluster, *words, rows="installs"):
    """Each row's machine, and the last part of its folder."""
    found = answer(cluster, *words, code=None).get(rows, ())
    return {(it["machine"], it["folder"].rpartition("/")[2]) for it in found}


def await_places(cluster, expected, *words, rows="installs"):
    """A report is sent after its command has ended."""
    eventually(
        lambda: places(cluster, *words, rows=rows) >= expected, what=f"{words} in {expected}"
    )
    assert places(cluster, *words, rows=rows) == expected


def install(cluster, project, machine, *words, env=None, **options):
    variables = {"KEEL_MACHINE": machine} | (env or {})
    return keel_install(cluster, project, *words, env=variables, **options)

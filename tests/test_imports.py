"""The source's imports have no circle. `make lint` checks the order of its folders."""

from graphlib import TopologicalSorter

import grimp


def test_no_modules_import_each_other_in_a_circle():
    """Lazy and type-only imports count. Each ecosystem's class loads the modules that use it."""
    graph = grimp.build_graph("keelmirror", cache_dir=None)
    modules = [it for it in graph.modules if not it.startswith("keelmirror.ecosystems")]
    assert len(modules) > 500
    TopologicalSorter({it: graph.find_modules_directly_imported_by(it) for it in modules}).prepare()

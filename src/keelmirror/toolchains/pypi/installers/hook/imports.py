"""Undoes what keel's variables change for pip and the HTTP libraries, once one is imported, and
keeps PDM from linking into keel's cache.

It judges nothing. `gate/_restart.c` runs it in each Python from 3.8 on, even under `-I`, while that
is still starting. So it imports nothing yet, and needs no PYTHONPATH.
"""

# mypy: allow-untyped-defs, allow-untyped-calls

import sys


class Imports:
    @staticmethod
    def find_spec(name, path=None, target=None):
        if name == "requests.sessions":
            return _changed(name, path, _load("http_libraries").keep_own_ca)
        if name == "urllib.request":
            return _changed(name, path, _load("http_libraries").report_closed_ports)
        if name in ("httpx._transports.default", "httpx2._transports.default"):
            return _changed(name, path, _load("http_libraries").tell_httpx_of_closed_ports)
        if name == "aiohttp.client":
            return _changed(name, path, _load("http_libraries").tell_aiohttp_of_closed_ports)
        if name.endswith("pip._vendor.requests.adapters"):
            return _changed(name, path, _load("http_libraries").name_pip)
        if name == "pip._internal.commands.install" and _pip_needs_handing_over():
            return _changed(name, path, _load("imported_pip").install_apart)
        if name == "pdm.installers.manager":
            return _changed(name, path, _make_pdm_copy)
        return None


def _make_pdm_copy(module):
    """With `install.cache`, all environments would link to the same files, and share each edit.
    No variable turns that off.
    """
    module.InstallManager.use_install_cache = property(lambda _: False, lambda *_: None)


def _load(name):
    from importlib.machinery import SourceFileLoader

    sys.modules[f"keel_{name}"] = module = type(sys)(f"keel_{name}")
    SourceFileLoader(module.__name__, f"{__file__.rsplit('/', 2)[0]}/{name}.py").exec_module(module)
    return module


def _pip_needs_handing_over():
    from os import environ

    return environ.get("KEEL_TRIGGER") and "keel" in environ.get("PIP_UPGRADE_STRATEGY", "")


def _changed(name, path, change):
    """A module's spec, by which `change` gets the module once it has run."""
    from importlib.machinery import PathFinder

    spec = PathFinder.find_spec(name, path)
    if not (spec and spec.loader and hasattr(spec.loader, "exec_module")):
        return None
    load = spec.loader.exec_module

    def exec_module(module):
        load(module)
        if module.__name__ == name:  # a loader may serve other modules too
            try:  # noqa: SIM105 (it imports nothing)
                change(module)
            except AttributeError:  # another version, or a project's own package of that name
                pass

    spec.loader.exec_module = exec_module  # type: ignore[method-assign]
    return spec


sys.meta_path.insert(0, Imports)

"""On PYTHONPATH under keel: undoes what its variables change for requests, urllib and pip.

It judges nothing. Every Python imports it, back to 2.7, so it does almost nothing at the start.
"""

# Annotations would not parse in Python 2.
# mypy: allow-untyped-defs, allow-untyped-calls

import os
import sys

_folder = os.path.dirname(os.path.abspath(__file__))

# The sitecustomize that this one hides runs as usual, and the program sees its usual path.
sys.path[:] = [_path for _path in sys.path if os.path.abspath(_path) != _folder]
_self = sys.modules.pop("sitecustomize")
try:
    import sitecustomize  # type: ignore[import-not-found]  # noqa: F401
except ImportError:
    sys.modules["sitecustomize"] = _self


def _load(name, path):
    from importlib.machinery import SourceFileLoader

    sys.modules[name] = module = type(sys)(name)
    SourceFileLoader(name, os.path.normpath(os.path.join(_folder, path))).exec_module(module)
    return module


def _http_libraries():
    return _load("keel_http_libraries", "../http_libraries.py")


def _pip_needs_handing_over():
    return os.environ.get("KEEL_TRIGGER") and "keel" in os.environ.get("PIP_UPGRADE_STRATEGY", "")


class _Imports:
    """Notices the programs that use requests, urllib or pip."""

    @staticmethod
    def find_spec(name, path=None, target=None):
        if name == "requests.sessions":
            return _changed(name, path, _http_libraries().keep_own_ca)
        if name == "urllib.request":
            return _changed(name, path, _http_libraries().report_closed_ports)
        if name == "pip._internal.cli.main" and _pip_needs_handing_over():
            return _changed(name, path, _load("keel_pip", "../imported_pip.py").install_apart)
        return None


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
            change(module)

    spec.loader.exec_module = exec_module  # type: ignore[method-assign]
    return spec


def _refuse_builds(event, arguments):
    """pip starts its own Python for each step of a build, and for nothing else."""
    if event == "subprocess.Popen" and arguments[0] == sys.executable:
        raise OSError("a dependency has to be built, which --ignore-scripts forbids")


if hasattr(sys, "addaudithook"):
    sys.meta_path.insert(0, _Imports)
    if os.environ.get("KEEL_PIP_NO_BUILDS"):  # which `keel install --ignore-scripts` gives to pip
        sys.addaudithook(_refuse_builds)

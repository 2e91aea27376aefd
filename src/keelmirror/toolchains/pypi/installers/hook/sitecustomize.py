"""On PYTHONPATH of the pip that `keel install --ignore-scripts` starts, which may build nothing.

The gate also puts it there for one Python that its library cannot give `imports.py`.
"""

# Annotations would not parse in Python 2.
# mypy: allow-untyped-defs, allow-untyped-calls

import os
import sys

_folder = os.path.dirname(os.path.abspath(__file__))
_before = os.environ.pop("KEEL_BEFORE_HOOK", "")  # see `gate/starting.py`

if _before:
    _name, _had_one, os.environ["PYTHONPATH"] = _before.partition("\n=")
    if not _had_one:
        del os.environ["PYTHONPATH"]
    if os.access("/proc/self/comm", os.W_OK):
        with open("/proc/self/comm", "w") as _file:
            _file.write(_name.rstrip("\n"))
    if hasattr(sys, "addaudithook"):  # which 3.8 was the first to have
        with open(os.path.join(_folder, "imports.py")) as _file:
            exec(_file.read(), {"__name__": "keel_imports", "__file__": _file.name})

# The sitecustomize that this one hides runs as usual, and the program sees its usual path.
sys.path[:] = [_path for _path in sys.path if os.path.abspath(_path) != _folder]
_self = sys.modules.pop("sitecustomize")
try:
    import sitecustomize  # type: ignore[import-not-found]  # noqa: F401
except ImportError:
    sys.modules["sitecustomize"] = _self


def _refuse_builds(event, arguments):
    """pip starts its own Python for each step of a build, and for nothing else."""
    if event == "subprocess.Popen" and arguments[0] == sys.executable:
        raise OSError("a dependency has to be built, which --ignore-scripts forbids")


if hasattr(sys, "addaudithook") and os.environ.get("KEEL_PIP_NO_BUILDS", not _before):
    sys.addaudithook(_refuse_builds)

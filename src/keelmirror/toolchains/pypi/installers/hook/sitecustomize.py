"""On PYTHONPATH of the pip that `keel install --ignore-scripts` starts, which may build nothing."""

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


def _refuse_builds(event, arguments):
    """pip starts its own Python for each step of a build, and for nothing else."""
    if event == "subprocess.Popen" and arguments[0] == sys.executable:
        raise OSError("a dependency has to be built, which --ignore-scripts forbids")


if hasattr(sys, "addaudithook"):
    sys.addaudithook(_refuse_builds)

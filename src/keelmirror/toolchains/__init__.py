"""The machine's side of each ecosystem: its registry protocol, installers and lockfiles.

Each is one folder, behind the interface in `base.py`. No server imports this package.
"""

from importlib import import_module

from keelmirror.config import ECOSYSTEM_NAMES
from keelmirror.toolchains.base import Support

__all__ = ["SUPPORT"]

SUPPORT: dict[str, Support] = {
    name: import_module(f"{__name__}.{name}").SUPPORT for name in ECOSYSTEM_NAMES
}

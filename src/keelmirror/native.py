"""Swapping in the C twins of hot functions, where the install had a compiler to build them."""

from collections.abc import Callable
from importlib import import_module
from types import ModuleType
from typing import Any, TypeVar

F = TypeVar("F", bound=Callable[..., Any])

PLAIN: dict[str, Callable[..., Any]] = {}  # the references that the twins are tested against

try:
    BUILT: ModuleType | None = import_module("keelmirror._native")
except ImportError:
    BUILT = None


def twinned(function: F) -> F:
    PLAIN[function.__name__] = function
    return getattr(BUILT, function.__name__, function)

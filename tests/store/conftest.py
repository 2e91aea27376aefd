import pytest

from keelmirror import native
from keelmirror.install.store import Store, files, packed
from keelmirror.install.trees.pypi import unpacking as wheels


@pytest.fixture(params=["built", "plain"])
def store(request, tmp_path, monkeypatch):
    """With the C twins, if they are built, and without."""
    if request.param == "plain":
        for name, function in native.PLAIN.items():
            for module in (files, packed, wheels):
                if hasattr(module, name):
                    monkeypatch.setattr(module, name, function)
    with Store(tmp_path / "home") as store:
        yield store

"""Laying out a Python environment as uv or pip would."""

import os

from keelmirror.install.trees.layout import InstallRequest, Layout


def plan(request: InstallRequest) -> Layout | None:
    files = request.requirements
    if not files:
        if os.path.isfile(request.folder / "pyproject.toml"):
            from keelmirror.install.trees.pypi import uv

            if layout := uv.plan(request):
                return layout
        usual = (request.folder / name for name in ("pylock.toml", "requirements.txt"))
        files = tuple(filter(os.path.isfile, usual))[:1]
    if not files:
        return None
    from keelmirror.install.trees.pypi import pip

    return pip.plan(request, files)

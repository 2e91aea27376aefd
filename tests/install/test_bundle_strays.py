"""A tarball's node_modules may have more than its bundle, which npm takes out."""

import os

import pytest

from keelmirror.install.trees.layout import InstallRequest, Unsupported
from keelmirror.install.trees.npm import NpmLockfiles
from tests.support.installing import lock
from tests.support.js_projects import edited
from tests.support.packages import npm_tarball


@pytest.mark.parametrize(
    ("parent", "is_for_npm"),
    [
        ("node_modules/outer/", True),
        ("node_modules/outer/node_modules/inner/", True),
        ("node_modules/plain/", False),
        ("", False),
    ],
)
def test_a_stray_beside_a_bundle_is_left_to_npm(tmp_path, parent, is_for_npm):
    outer = npm_tarball(tmp_path, "outer", bundled={"inner": "1.0.0"})
    project = lock(tmp_path / "project", outer, npm_tarball(tmp_path, "plain"))
    with edited(project / "package-lock.json") as locked:
        locked["packages"][f"{parent}node_modules/stray"] = {"version": "1.0.0", "extraneous": True}
    env = {"HOME": str(tmp_path), "PATH": os.defpath}
    request = InstallRequest(project, env, tmp_path / "home")
    if is_for_npm:
        with pytest.raises(Unsupported):
            NpmLockfiles().plan_install(request)
    else:
        assert len(NpmLockfiles().plan_install(request).archives) == 2

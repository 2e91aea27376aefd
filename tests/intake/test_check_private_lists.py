"""`keel check` tells upstream of no installed name that a list takes from another index."""

import pytest

from tests.intake.test_check_as_install import it, unpack
from tests.support.packages import wheel

__all__ = ["it"]


@pytest.mark.parametrize("where", ["deploy/prod/requirements.txt", "a/requirements/b/prod.txt"])
def test_a_list_counts_at_any_depth(site, it, where):
    unpack(wheel(it.dist, it.name), it.site)
    (it.venv / "pyvenv.cfg").touch()
    it.write(where, f"--extra-index-url {it.serve(it.dist)}/simple\n{it.name}==1.0\n")
    for path in (".", it.venv):
        it.keel("check", path, "--allow-unknown-files")
    assert not any(it.name in path for path in site.upstream.hits)

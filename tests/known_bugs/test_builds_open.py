"""Open bugs in the caches of build tools."""

import pytest

from tests.installers.conftest import trial
from tests.installers.test_pdm import pdm, sharing_an_edit
from tests.installers.test_pythonpath import without_library
from tests.support.known_bugs import expect_fixed

__all__ = ["pdm", "trial"]


@pytest.mark.known_bug("run-no-gate-pdm-shares-edits")
def test_without_the_gate_and_a_compiler_an_edit_reaches_no_other_of_pdms_environments(pdm):
    """Nothing gives Python the hook that makes PDM copy."""
    keel = without_library(pdm)
    next((pdm.folder / "plain").rglob("_trigger.*.so")).unlink()
    shared = sharing_an_edit(pdm, *keel, "run", "--no-gate", "--", "pdm", "install")
    expect_fixed(not shared, str(shared))

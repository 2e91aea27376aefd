"""Open bugs that the manual had only as caveats: see journal/settling-the-caveats.md."""

import sys

import pytest

from tests.gate.test_launching import WITHOUT
from tests.installers.conftest import trial
from tests.intake.conftest import make_site
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel
from tests.support.pythons import Python

__all__ = ["make_site", "trial"]


@pytest.mark.known_bug("run-dead-extra-index-refuses-install")
def test_an_admitted_package_installs_while_an_extra_index_is_down(make_site):
    (site := make_site()).upstream.add_python("lib")
    assert (site.python("pip", "lib==1.0") / "lib-1.0.dist-info").is_dir()
    extra = "--retries=0", f"--extra-index-url={site.cluster.spare_url()}/simple"
    folder = site.python("pip", *extra, "lib==1.0", code=None)
    expect_fixed((folder / "lib-1.0.dist-info").is_dir(), "it is not installed")


@pytest.mark.known_bug("run-stopped-local-file-fails-install")
def test_uv_passes_over_a_stopped_release_in_a_folder_of_links(trial):
    (py := Python(trial, "uv")).bad_wheel()
    py.publish(wheel(trial.dist, py.name, "0.9.0"))
    trial.revoke()
    result = trial.run(*py.install, "--find-links", trial.dist, py.name, code=None)
    expect_fixed(not result.returncode, result.output)


@pytest.mark.known_bug("run-needs-a-gate")
def test_a_valid_package_installs_where_there_can_be_no_gate(trial):
    (py := Python(trial, "uv")).bad_wheel()
    keel = *trial.cluster.program, "run", "--", *py.install, py.name
    result = trial.plain(sys.executable, "-c", WITHOUT, "listener", *keel, code=None)
    expect_fixed(not result.returncode, result.output)

"""Open bugs of downloads, caches and local wheels under `keel run`."""

import gzip
import os
import sys

import pytest

from tests.installers.conftest import trial
from tests.installers.test_other_sites import has_run
from tests.installers.test_other_traffic import revoke, site
from tests.support.known_bugs import expect_fixed
from tests.support.packages import sdist, tar_bytes, wheel
from tests.support.pythons import BIN, Python

__all__ = ["site", "trial"]


@pytest.mark.known_bug("run-wget-cannot-fetch-an-archive")
@pytest.mark.parametrize(
    ("options", "line"),
    [
        (["--no-gate"], "wget -nv {0}/a.tar.gz; tar xzOf a.tar.gz"),
        ([], "wget -O- {0}/a {0}/a | sh"),
    ],
    ids=["without the gate", "two scripts"],
)
def test_wget_gets_what_the_proxy_decrypts(trial, site, options, line):
    """A wget that is built with GnuTLS reads none of the variables that name keel's CA."""
    site.pages = {"a.tar.gz": tar_bytes({"a": "it ran\n"}), "a": b"echo it ran\n"}
    command = "sh", "-ec", line.format(site.url)
    assert "it ran" in trial.plain(*command, cwd=trial.dist).stdout
    result = trial.keel("run", *options, "--", *command, code=None)
    expect_fixed("it ran" in result.stdout, result.output)


@pytest.mark.known_bug("run-steady-download-times-out")
def test_a_program_gets_a_slow_archive_at_its_sites_pace(trial, site):
    """The site sends half at once, and the rest when the program has some of that, or in 10 s."""
    site.pages["data.tar.gz"], site.pause = gzip.compress(os.urandom(1 << 20)), 10
    program = (
        "import sys, urllib.request as it; got = it.urlopen(sys.argv[1]); "
        "got.read(10_000); open('got', 'w'); got.read()"
    )
    trial.run(sys.executable, "-c", program, f"{site.url}/slow/data.tar.gz")
    expect_fixed(site.was_early, "it got under 10 kB in 10 s, of the 500 kB that the site had sent")


@pytest.mark.known_bug("run-offline-uv-misses-its-restored-cache")
def test_an_offline_uv_without_keels_variables_keeps_a_cache_with_a_built_wheel(trial):
    py, index = Python(trial, "uv"), trial.serve(trial.dist)
    for make, name in ((wheel, py.name), (sdist, built := f"{py.name}built")):
        (trial.dist / name).mkdir()
        trial.publish(make(trial.dist / name, name))
    uv = f"{BIN}/uv pip install --python {py.python} --default-index {index}"
    line = f"env -i HOME=$HOME PATH=$PATH {uv} {py.name}"
    for words in (built, "--offline"):
        trial.plain("sh", "-c", f"{line} {words}")
        py.reset()
    result = trial.run("sh", "-c", f"{line} --offline", code=None)
    expect_fixed(py.has(), result.output)


@pytest.mark.known_bug("run-reshaped-archive-download-runs-revoked")
def test_a_revoked_archive_does_not_run_if_its_download_is_cut(trial, site):
    files = {"tool": f"echo {trial.name} ran\n", "zeal": os.urandom(1 << 18).hex()}
    site.pages["a.tgz"] = archive = tar_bytes(files)
    revoke(trial, archive)
    line = f"""curl -fsS {site.url}/slow/a.tgz >a.tgz &
        while kill -0 $! && [ $(cat a.tgz | wc -c) -lt 50000 ]; do sleep 0.1; done
        kill $!; wait; tar xf a.tgz || true; sh tool"""
    expect_fixed(not has_run(trial, line), trial.result.output)

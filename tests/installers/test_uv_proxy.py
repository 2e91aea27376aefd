"""A proxy in uv's own settings is left out, and the other settings stay."""

import pytest

from tests.support.packages import wheel
from tests.support.pythons import BIN, Python

PROXY = 'http-proxy = "http://127.0.0.1:1"\nhttps-proxy = "http://127.0.0.1:1"\n'


@pytest.fixture
def py(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    (own := trial.user / ".config/uv/wheels").mkdir(parents=True)
    wheel(own, "fromuser", "1.0")
    links = f'find-links = ["wheels"]\n[[index]]\nurl = "{py.index()}"\ndefault = true\n'
    (own.parent / "uv.toml").write_text(PROXY + links)
    return py


@pytest.mark.parametrize("command", ["sync", "run python -V"])
def test_a_projects_settings_and_the_users_still_count(trial, py, command):
    trial.allow_unknown_files()
    (links := trial.project / "links").mkdir()
    wheel(links, "fromproject", "1.0")
    settings = '[tool.uv]\npackage = false\nfind-links = ["links"]\nno-proxy = ["127.0.0.1"]\n'
    py.project(py.name, "fromuser", "fromproject", more=settings)
    (below := trial.project / "below").mkdir()
    trial.run("uv", *command.split(), cwd=below)
    assert py.has() and len([*py.site.glob("from*.dist-info")]) == 2
    assert 'source = { registry = "links" }' in (trial.project / "uv.lock").read_text()


def test_a_tool_runs(trial, py):
    trial.allow_unknown_files()
    trial.run("uvx", "--with", "fromuser", py.name)


def test_a_named_file_is_replaced_too(trial, py):
    file = py.write("own.toml", f'{PROXY}index-url = "{py.index()}"')
    trial.run(*py.install, "--config-file", file, py.name)
    py.reset()
    trial.run(*py.install, py.name, env={"UV_CONFIG_FILE": str(file)})
    assert py.has()


@pytest.mark.mounts
def test_a_uv_that_is_started_by_its_path_gets_a_launcher_or_is_refused(trial, py):
    by_path = "sh", "-c", f"{BIN}/uv pip install {py.name}"
    result = trial.run("unshare", "-rm", *by_path, code=3)
    assert "its settings name a proxy" in result.stderr and not py.has()
    assert trial.run(*by_path) and py.has()
    py.reset()
    trial.run("sh", "-ec", f"{BIN}/uv --version; {BIN}/uv venv other; uv pip install {py.name}")
    assert py.has()


@pytest.mark.parametrize("command", ["pip compile pyproject.toml", "export"])
def test_a_written_list_names_the_command_as_it_was_typed(trial, py, command):
    py.project(py.name)
    assert f"#    uv {command}\n" in trial.run("uv", *command.split()).stdout

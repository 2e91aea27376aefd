"""An installer that a script leads around keel's proxy installs nothing that the catalog lacks."""

import pytest

from tests.installers.test_install_ends import unlisted_wheel
from tests.installers.test_js_hooks import js, past_the_shim
from tests.support.packages import npm_tarball
from tests.support.pythons import BIN, Python

__all__ = ["js"]

UNSET = "unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY"


@pytest.mark.parametrize(
    ("js", "line"),
    [
        ("npm", "NO_PROXY=127.0.0.1 npm install"),
        ("npm", "HF_HUB_OFFLINE=1 NO_PROXY=127.0.0.1 npm install"),
        ("npm", "npm_config_noproxy=127.0.0.1 npm install"),
        ("npm", "npm install --noproxy 127.0.0.1"),
        ("pnpm", "pnpm_config_no_proxy=127.0.0.1 pnpm install"),
        ("pnpm", "NO_PROXY=127.0.0.1 pnpm install"),
        ("pnpm10", "pnpm --config.noproxy=127.0.0.1 install"),
        ("pnpm10", "echo no-proxy=127.0.0.1 > .npmrc; pnpm install"),
        ("pnpm10", "echo 'noProxy: 127.0.0.1' > pnpm-workspace.yaml; pnpm install"),
        ("yarn1", "NO_PROXY=127.0.0.1 yarn install"),
        ("yarn4", "unset YARN_HTTP_PROXY; yarn install"),
        ("bun", "NO_PROXY=127.0.0.1 bun install"),
        ("bun", f"{UNSET}; bun install"),
    ],
    indirect=["js"],
)
def test_a_javascript_installer(js, line):
    npm_tarball(js.trial.dist, js.name)
    js.manifest({js.name: "1.0.0"})
    assert past_the_shim(js, line, code=None).returncode and not js.versions()


@pytest.mark.parametrize("installer", ["pip", "uv", "uv -n", "poetry"])
@pytest.mark.parametrize(
    "first", ["export no_proxy=127.0.0.1 NO_PROXY=127.0.0.1", UNSET, f"{UNSET} PIP_PROXY"]
)
def test_a_python_installer(trial, installer, first):
    py = Python(trial, installer.split()[0])
    py.use_index(index := unlisted_wheel(py))
    py.project(py.name, more=f'[[tool.poetry.source]]\nname = "other"\nurl = "{index}"\n')
    lines = {
        "pip": f"{py.python} -m pip install {py.name}",
        "poetry": f"{trial.folder}/bin/poetry install",
    }
    line = lines.get(installer, f"{BIN}/{installer} pip install {py.name}")
    assert trial.run("sh", "-c", f"{first}; {line}", code=None).returncode and not py.has()


@pytest.mark.parametrize("js", ["yarn4"], indirect=True)
@pytest.mark.parametrize("first", ["export YARN_HTTP_PROXY=", "unset YARN_HTTP_PROXY"])
@pytest.mark.mounts
def test_yarn_with_plug_n_play(js, first):
    npm_tarball(js.trial.dist, js.name)
    js.manifest({js.name: "1.0.0"})
    js.write(".yarnrc.yml", "nodeLinker: pnp\n")
    assert "proxy" in past_the_shim(js, f"{first}; unshare -rm yarn install", code=3).stderr
    assert past_the_shim(js, f"{first}; yarn install", code=None).returncode
    assert not js.other.requests
    assert not [*js.project.glob(".yarn/cache/*.zip")]

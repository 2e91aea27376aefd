"""No mirror delivers any bytes, and real proxies that still hold a revoked file stand in."""

import os
import shutil
from contextlib import ExitStack
from typing import NamedTuple

import pytest

from keelmirror.cluster.ports import free_ports
from tests.support import proxies
from tests.support.liar import lying_mirror, withholds_bytes
from tests.support.nodes import INSTALLERS, Js
from tests.support.nodes import column as js_column
from tests.support.packages import npm_tarball, wheel
from tests.support.paths import matrix
from tests.support.pythons import Python
from tests.support.pythons import column as python_column
from tests.support.registry import other_registry


class Chain(NamedTuple):
    """nginx in front of devpi and of Verdaccio, each in front of a registry that serves `dist`."""

    dist: object
    pypi: list[str]  # the outermost first
    npm: list[str]


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    folder = tmp_path_factory.mktemp("proxies")
    wheel(folder / "dist", "unrelated")
    with ExitStack() as stack:
        origin = stack.enter_context(other_registry(folder / "dist")).url
        devpi = stack.enter_context(proxies.devpi(folder / "a", upstream=f"{origin}/pypi/simple"))
        verdaccio = stack.enter_context(proxies.verdaccio(folder / "b", upstream=f"{origin}/npm"))
        host, _, index = devpi.url.partition("/root/")
        pypi = stack.enter_context(proxies.nginx(folder / "c", upstream=host))
        npm = stack.enter_context(proxies.nginx(folder / "d", upstream=verdaccio.url))
        yield Chain(
            folder / "dist", [f"{pypi.url}/root/{index}", devpi.url], [npm.url, verdaccio.url]
        )


def without_mirrors_bytes(trial, ecosystem, sources):
    liar = trial.stack.enter_context(lying_mirror(trial.cluster))
    liar.lie = withholds_bytes
    named = ",".join(f"{ecosystem}={url}" for url in sources)
    trial.env |= {"KEEL_MIRRORS": liar.url, "KEEL_SOURCES": named}


def hold_only_in_proxies(chain, archives, install):
    copies = [shutil.copy(archive, chain.dist) for archive in archives]
    install()
    for copy in copies:
        os.unlink(copy)


def js_fallback(trial, installer, chain):
    """No mirror has bytes, and nginx, devpi or Verdaccio have the file."""
    js = Js(trial, installer)
    parent = js.publish_with_parent()
    js.configure(f"{chain.npm[0]}/")
    hold_only_in_proxies(chain, list(trial.dist.iterdir()), lambda: trial.plain(*js.add, parent))
    without_mirrors_bytes(trial, "npm", chain.npm)
    return js.attempt(*js.add, parent, reset=js.start_afresh)


def python_fallback(trial, installer, chain):
    """No mirror has bytes, and nginx, devpi or Verdaccio have the file."""
    py = Python(trial, installer)
    archive = py.bad_wheel()
    py.use_index(chain.pypi[0])
    download = ["pip", "download", "--no-cache-dir", "--dest", trial.folder, py.name]
    hold_only_in_proxies(chain, [archive], lambda: trial.plain(*download))
    without_mirrors_bytes(trial, "pypi", chain.pypi)
    if installer != "poetry":
        return py.attempt(*py.install, f"{py.name}==1.0.0")
    py.project(py.name, more=f'[[tool.poetry.source]]\nname = "a"\nurl = "{chain.pypi[0]}"\n')
    return py.attempt("poetry", "install")


@matrix([*INSTALLERS, "pip", "uv", "poetry"], [js_fallback])
def test_proxies_supply_valid_files_and_no_revoked_one(play, chain, installer, paths, mode):
    def begin(path, trial):
        return path(trial, installer, chain)

    if installer in INSTALLERS:
        play("npm", js_column(installer), paths, mode, begin)
    else:
        play("pypi", python_column(installer), [python_fallback], mode, begin)


@pytest.mark.parametrize("place", [0, 1], ids=["nginx", "devpi-or-verdaccio"])
def test_each_proxy_alone_supplies_small_large_and_oddly_named_files(trial, chain, place):
    large = {"data": os.urandom(3 << 20)}
    archives = {
        f"pkg:npm/@acme/{trial.name}@1.0.0": npm_tarball(chain.dist, f"@acme/{trial.name}"),
        f"pkg:npm/{trial.name}@2.0.0": npm_tarball(chain.dist, trial.name, "2.0.0", files=large),
        f"pkg:pypi/{trial.name}-x@2.1+cu1": wheel(chain.dist, f"{trial.name}.X", "2.1+cu1"),
        f"pkg:pypi/{trial.name}@1.0": wheel(chain.dist, trial.name, files=large),
    }
    trial.publish(*archives.values())
    without_mirrors_bytes(trial, "npm", [chain.npm[place]])
    trial.env["KEEL_SOURCES"] += f",pypi={chain.pypi[place]}"
    trial.keel("fetch", *archives, "--to", "got")
    got = {each.read_bytes() for each in (trial.project / "got").iterdir()}
    assert got == {each.read_bytes() for each in archives.values()}


def test_a_source_with_other_bytes_is_passed_over_and_its_password_stays_hidden(trial):
    trial.publish(npm_tarball(trial.dist, trial.name))
    npm_tarball(trial.folder / "forged", trial.name, files={"evil.js": ""})
    forged = trial.stack.enter_context(other_registry(trial.folder / "forged"))
    honest = trial.stack.enter_context(other_registry(trial.dist))
    closed = f"http://me:secret@127.0.0.1:{free_ports(1)[0]}"
    without_mirrors_bytes(trial, "npm", [f"{forged.url}/npm", closed])
    fetch = ["fetch", f"pkg:npm/{trial.name}@1.0.0", "--to", "got"]
    refused = trial.keel(*fetch, "--timeout", "5", code=6)
    assert forged.requests and "secret" not in refused.output
    trial.env["KEEL_SOURCES"] += f",npm={honest.url}/npm"
    trial.keel(*fetch)
    (got,) = (trial.project / "got").iterdir()
    assert got.read_bytes() == (trial.dist / got.name).read_bytes()

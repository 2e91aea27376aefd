"""Open bugs of gateways, restricted names and `keel who`."""

import sys

import pytest
from aiohttp import web

from keelmirror.wire.installs import REPORT
from tests.gateway.test_tools import use
from tests.support.installing import lock
from tests.support.known_bugs import expect_fixed
from tests.support.maven import write
from tests.support.packages import npm_tarball
from tests.support.registry_gateway import running_gateway
from tests.support.reports import answer, await_places, install
from tests.support.tools import VENV
from tests.support.upstream import running_upstream


@pytest.mark.known_bug("gateway-is-passed-by-locked-addresses")
def test_a_locked_address_does_not_lead_past_a_gateway(make_cluster, tmp_path):
    with running_upstream(tmp_path / "upstream") as upstream:
        upstream.add_python("stealer")
        cluster = make_cluster(mirrors=1, **upstream.options)
        index = next(it for it in upstream.options["upstream"] if it.startswith("pypi="))[5:]
        manifest = '[project]\nname = "app"\nversion = "1"\ndependencies = ["stealer"]\n'
        write((app := tmp_path / "app") / "pyproject.toml", manifest)

        def uv(index, *words):
            env = {"UV_DEFAULT_INDEX": index, "UV_PYTHON": sys.executable, "UV_NO_CACHE": "1"}
            return use([VENV / "bin/uv", *words], env, app, None)

        assert uv(index, "lock").returncode == 0
        cluster.keel("fetch", "pkg:pypi/stealer@1.0", "--to", tmp_path / "out")
        cluster.revoke("pkg:pypi/stealer@1.0", "--wait")
        with running_gateway(cluster, "--workers", 1) as gateway:
            address = gateway.url.replace("://", f"://me:{cluster.token}@") + "/pypi/simple/"
            assert uv(address, "pip", "install", "--target=lib", "stealer").returncode
            done = uv(address, "sync", "--frozen")
    expect_fixed(not any(app.glob(".venv/lib/*/site-packages/stealer*")), done.output)


@pytest.mark.known_bug("restrict-unpublished-name-goes-upstream")
def test_a_restricted_prefix_with_no_package_yet_is_not_sought_upstream(make_cluster, tmp_path):
    with running_upstream(tmp_path / "upstream") as upstream:
        upstream.add_python("pay-ledger")
        cluster = make_cluster(mirrors=1, **upstream.options)
        cluster.keel("restrict", "pypi/pay-", "--dir", cluster.folder)
        done = cluster.keel("fetch", "pkg:pypi/pay-ledger@1.0", "--to", tmp_path / "out", code=None)
        expect_fixed(not [it for it in upstream.hits if "pay-ledger" in it], done.output)


@pytest.mark.known_bug("who-complete-without-unsent-reports")
def test_an_answer_is_not_complete_without_a_machine_whose_report_never_came(
    shared_cluster, liar, tmp_path
):
    async def refuse(liar, request, body):
        return web.Response(status=503) if request.path == REPORT else None

    shared_cluster.publish(tarball := npm_tarball(tmp_path, "unheard"))
    install(shared_cluster, lock(tmp_path / "cold", tarball), "first", "--no-agent")
    await_places(shared_cluster, {("first", "cold")}, "pkg:npm/unheard")
    liar.lie, warm = refuse, lock(tmp_path / "warm", tarball)
    install(shared_cluster, warm, "second", "--no-agent", mirrors=[liar.url])
    found = answer(shared_cluster, "pkg:npm/unheard")
    expect_fixed(found["machines"] == 2 or not found["complete"], found)

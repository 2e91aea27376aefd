"""Programs that install nothing connect as they do without keel."""

import ssl
import sys

import pytest

from keelmirror.cluster.ports import free_ports
from keelmirror.trust import certificates
from tests.installers.test_passing_on import echo
from tests.support.tools import CURL, VENV


@pytest.mark.parametrize("verify", ["'ca.pem'", "False"])
def test_a_sessions_own_verify_counts(trial, verify):
    """Also in a Python that ignores PYTHONPATH, or has been given another."""
    ca, tls = certificates.new_ca(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    (pem := trial.project / "tls.pem").write_bytes(certificates.issue(ca, "own", "127.0.0.1"))
    (trial.project / "ca.pem").write_text(certificates.public_part(ca))
    tls.load_cert_chain(pem)
    url = echo(trial, "hello", tls)[0].replace("http:", "https:")
    code = f"import requests; it = requests.Session(); it.verify = {verify}; it.get({url!r})"
    trial.env |= {"REQUESTS_CA_BUNDLE": "", "CURL_CA_BUNDLE": ""}
    starts = "$0", "$0 -I", "PYTHONPATH=src $0"
    script = "sh", "-ec", "; ".join(f'{it} -c "$1"' for it in starts), sys.executable, code
    trial.run(*script)
    trial.keel("run", "--no-gate", "--", *script)


@pytest.mark.parametrize("is_source", [False, True])
@pytest.mark.parametrize("comes_up", [True, False])
def test_curl_waits_for_a_server(trial, comes_up, is_source):
    port = free_ports(1)[0]
    trial.env |= {"npm_config_registry": f"http://127.0.0.1:{port}/npm/"} if is_source else {}
    server = f"{sys.executable} -m http.server -b 127.0.0.1 {port}" if comes_up else "cat"
    retries = f"--retry {200 if comes_up else 1} --retry-delay 1 --retry-connrefused"
    # The server starts only once curl has sent its request.
    script = (
        f"(until grep -qs '^> Host' log; do sleep 0.1; done; exec {server}) >/dev/null 2>&1 &"
        f" {CURL} -sv {retries} http://127.0.0.1:{port}/ 2>log; code=$?; kill $!; exit $code"
    )
    assert (trial.run("sh", "-c", script, code=None).returncode == 0) == comes_up


def test_urllib_says_that_a_port_is_closed(trial):
    code = f"import urllib.request as it; it.urlopen('http://127.0.0.1:{free_ports(1)[0]}/')"
    last = trial.run(sys.executable, "-c", code, code=1).stderr
    assert "URLError" in last and "Connection refused" in last


# Its server begins to listen at the first refusal, so nothing depends on timing.
WAITS_FOR_A_SERVER = """\
import asyncio, socket, aiohttp.web
async def wait():
    (port := socket.socket()).bind(("127.0.0.1", 0))
    url = "http://{}:{}/".format(*port.getsockname())
    await (server := aiohttp.web.AppRunner(aiohttp.web.Application())).setup()
    async with aiohttp.ClientSession(trust_env=True) as session:
        try:
            await session.get(url)
        except aiohttp.ClientConnectorError:
            await aiohttp.web.SockSite(server, port).start()
            print((await session.get(url)).status)
asyncio.run(wait())
"""


def test_aiohttp_and_httpx_say_so_too(trial):
    assert trial.run(sys.executable, "-c", WAITS_FOR_A_SERVER).stdout == "404\n"
    url = f"http://127.0.0.1:{free_ports(1)[0]}/"
    for call in (f"it.get('{url}')", f"asyncio.run(it.AsyncClient().get('{url}'))"):
        code = f"import asyncio, httpx2 as it; {call}"
        said = trial.run(VENV / "pdm/bin/python", "-c", code, code=1).stderr
        assert "ConnectError" in said.splitlines()[-1]


def test_a_list_of_exemptions_stays_defined_and_its_value_is_kept(trial):
    script = 'set -u; echo "$no_proxy/$no_proxy_WITHOUT_KEEL"'
    inner = [*trial.cluster.program, "run", "--", "sh", "-c", script]
    assert trial.run(*inner, env={"no_proxy": "127.0.0.1"}).stdout == "/127.0.0.1\n"

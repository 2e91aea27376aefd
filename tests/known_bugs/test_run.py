"""Open bugs of `keel run`, `keel setup` and the agent's proxy."""

import sys

import pytest

from keelmirror.trust.certificates import issue, new_ca, public_part
from tests.gate.test_restarting import UNDER_A_TIMER, compiled
from tests.installers.conftest import trial
from tests.support.installations import installation
from tests.support.known_bugs import expect_fixed
from tests.support.maven import write
from tests.support.nodes import Js
from tests.support.packages import npm_tarball, wheel
from tests.support.pythons import Python

__all__ = ["trial"]

CALLS_WITH_ITS_OWN_CA = """\
import http.server, ssl, threading, requests
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("server.pem")
server.socket = context.wrap_socket(server.socket, server_side=True)
threading.Thread(target=server.serve_forever, daemon=True).start()
session = requests.Session()
session.verify = "ca.pem"
print(session.get(f"https://127.0.0.1:{server.server_port}/").status_code)
"""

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

# A seccomp filter that denies system call 438, as Docker's does.


def expect_as_without_keel(trial, *command):
    usual = trial.plain(*command)
    trial.start_agent()
    result = trial.run(*command, code=None)
    expect_fixed((result.returncode, result.stdout) == (0, usual.stdout), result.output)


@pytest.mark.known_bug("run-documented-refusals")
def test_a_wheel_at_a_plain_address_installs(trial):
    """One on a project's own release page is refused as unsafe."""
    py = Python(trial, "uv")
    url = f"{trial.serve(trial.dist)}/{wheel(trial.dist, py.name).name}"
    trial.plain(*py.install, url)
    assert py.has()
    py.reset()
    result = trial.run(*py.install, url, code=None)
    expect_fixed(py.has(), result.output)


@pytest.mark.known_bug("run-documented-refusals")
def test_a_tarball_at_a_plain_address_installs(trial):
    """One on a project's own release page is refused as unsafe."""
    js = Js(trial, "npm")
    tarball = npm_tarball(trial.folder / "downloads", js.name)
    url = f"{trial.serve(tarball.parent)}/{tarball.name}"
    trial.plain(*js.add, "--no-save", "--cache", trial.folder / "plain-cache", url)
    assert js.versions()
    js.clean()
    result = trial.run(*js.add, url, code=None)
    expect_fixed(js.versions(), result.output)


@pytest.mark.known_bug("run-signal-interrupts-paused-call")
def test_a_signal_fails_no_call_of_a_static_program(trial):
    """No library can be added to it, and its handler restarts no call."""
    write(trial.project / "good/code", "")
    expect_as_without_keel(
        trial, compiled(trial.project, UNDER_A_TIMER, "-static", "-DROUNDS=9999")
    )


@pytest.mark.known_bug("run-bundle-overrides-ca-without-hook")
def test_a_sessions_own_ca_counts_under_a_keel_that_was_built_without_a_compiler(trial):
    """TLS fails, since requests lets the bundle in keel's variables outrank `session.verify`."""
    for name in ("REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE"):
        trial.env.pop(name, None)
    write(trial.project / "ca.pem", public_part(ca := new_ca()))
    write(trial.project / "server.pem", issue(ca, "server", "127.0.0.1").decode())
    program = write(trial.project / "call.py", CALLS_WITH_ITS_OWN_CA)
    keel = installation(folder := trial.folder / "plain")
    next(folder.rglob("_restart.*.so")).unlink()
    result = trial.plain(*keel, "run", "--", sys.executable, program, code=None)
    expect_fixed(result.stdout == "200\n", result.output)


@pytest.mark.known_bug("run-closed-port-looks-reset")
def test_a_program_that_retries_a_refused_connection_can_wait_for_a_server(trial):
    """It fails at once, since the agent's proxy turns the refusal into a reset."""
    program = write(trial.project / "wait.py", WAITS_FOR_A_SERVER)
    expect_as_without_keel(trial, sys.executable, program)

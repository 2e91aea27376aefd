"""A project's default for PYTHONPATH applies, as it does without keel."""

import sys

import pytest

from keelmirror.trust.certificates import issue, new_ca, public_part
from tests.installers.test_trigger import in_shell
from tests.support.installations import installation
from tests.support.maven import write
from tests.support.pythons import Python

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


def calling_with_its_own_ca(trial):
    for name in ("REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE"):
        trial.env.pop(name, None)
    write(trial.project / "ca.pem", public_part(ca := new_ca()))
    write(trial.project / "server.pem", issue(ca, "server", "127.0.0.1").decode())
    return write(trial.project / "call.py", CALLS_WITH_ITS_OWN_CA)


def without_library(trial):
    """The command of a keel that was installed without a C compiler."""
    keel = installation(folder := trial.folder / "plain")
    next(folder.rglob("_restart.*.so")).unlink()
    return keel


@pytest.mark.parametrize(
    "script",
    ["make -s", "uv run --env-file .env python -c 'import mine'", "sh test.sh", "sh build.sh"],
)
def test_a_projects_default_for_pythonpath_applies(trial, script):
    py = Python(trial, "uv")
    py.write("src/mine.py", "print('mine')\n")
    py.write("Makefile", "export PYTHONPATH ?= src\nall:\n\t@python3 -c 'import mine'\n")
    py.write(".env", "PYTHONPATH=src\n")
    py.write("test.sh", "PYTHONPATH=${PYTHONPATH:-src} python3 -c 'import mine'\n")
    py.write("build.sh", "make -s\n")
    assert trial.plain("bash", "-ec", script).stdout == "mine\n"
    assert trial.run("bash", "-ec", script).stdout == "mine\n"
    assert trial.keel("run", "--no-gate", "--", "bash", "-ec", script).stdout == "mine\n"
    assert in_shell(trial, script).stdout == "mine\n"


@pytest.mark.parametrize("options", ["", "-I", "-X dev"])
def test_a_python_shows_nothing_of_the_hook(trial, options):
    code = "import os, sys; print(os.environ.get('PYTHONPATH'), sys.path, dir(), len(sys.modules))"
    command = "python", *options.split(), "-c", code
    assert trial.run(*command).output == trial.plain(*command).output


def test_a_python_without_the_gates_library_has_the_hook_and_shows_nothing_of_it(trial):
    keel, program = without_library(trial), calling_with_its_own_ca(trial)
    assert trial.plain(*keel, "run", "--", sys.executable, program).stdout == "200\n"
    shows = "print(os.getenv('PYTHONPATH'), sys.path, sys.executable, *open('/proc/self/comm'))"
    child = "os.system('echo ${PYTHONPATH-unset}; env | grep -c BEFORE_HOOK')"
    write(trial.project / "show", f"#!{sys.executable}\nimport os, sys; {shows}; {child}").chmod(
        0o755
    )
    script = "export PYTHONUNBUFFERED=1; ./show; PYTHONPATH= ./show; PYTHONPATH=src python show"
    usual = trial.plain("sh", "-c", script).stdout
    assert trial.plain(*keel, "run", "--", "sh", "-c", script).stdout == usual


@pytest.mark.parametrize("option", ["-I", "-E"])
def test_a_python_without_the_hook_keeps_its_own_ca_and_trusts_the_agent(trial, option):
    keel, program = without_library(trial), calling_with_its_own_ca(trial)
    python = *keel, "run", "--", sys.executable, option
    assert trial.plain(*python, program).stdout == "200\n"
    Python(trial, "uv").bad_wheel()
    listing = f"https://pypi.org/simple/{trial.name}/"
    public = f"import requests; requests.get('{listing}').raise_for_status()"
    trial.plain(*python, "-c", public)  # for which the agent answers, and asks nobody
    pinned = public.replace("requests.get", "it = requests.Session(); it.verify = 'ca.pem'; it.get")
    assert "CERTIFICATE_VERIFY_FAILED" in trial.plain(*python, "-c", pinned, code=1).stderr
    reading = "-c", "import certifi; print(len(open(certifi.where()).read()))"
    assert trial.plain(*python, *reading).stdout == trial.plain(sys.executable, *reading).stdout

"""An installer's requests for its locked files, which the agent answers past its HTTP server."""

import base64
import hashlib
import json
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from keelmirror.agent.base import control
from keelmirror.agent.proxy.direct import plain_get
from tests.support.cluster import eventually
from tests.support.packages import npm_tarball
from tests.support.paths import REASON

# It sends each line's requests at once, all on one connection, and reports the answers.
INSTALLER = """
import hashlib, http.client, json, os, ssl, sys
tunnel = http.client.HTTPSConnection(os.environ["https_proxy"][7:])
tunnel.set_tunnel("registry.npmjs.org")
tunnel.connect()
answers = tunnel.sock.makefile("rb")
for line in sys.stdin:
    tunnel.sock.sendall("".join(requests := json.loads(line)).encode())
    said = []
    for _ in requests:
        while (status := int(answers.readline().split()[1])) < 200:
            answers.readline()
        headers = http.client.parse_headers(answers)
        body = answers.read(int(headers["Content-Length"]))
        said.append([status, "Server" not in headers, body.hex()])
    print(json.dumps(said), flush=True)
"""


def get(name, *headers):
    lines = f"GET /{name}/-/{name}-1.0.0.tgz HTTP/1.1", "Host: registry.npmjs.org", *headers
    return "".join(f"{it}\r\n" for it in (*lines, ""))


@pytest.fixture
def installing(trial):
    """A running `bun install` whose lockfile has two packages, of three that are published."""
    names = [trial.name + it for it in ("", "-other", "-unlocked")]
    paths = [npm_tarball(trial.dist, it) for it in names]
    trial.publish(*paths)
    files = {name: path.read_bytes() for name, path in zip(names, paths, strict=True)}
    hashes = {it: base64.b64encode(hashlib.sha512(files[it]).digest()).decode() for it in names[:2]}
    packages = {name: [f"{name}@1.0.0", "", {}, f"sha512-{it}"] for name, it in hashes.items()}
    (trial.project / "package.json").write_text("{}")
    lock = {"lockfileVersion": 1, "workspaces": {"": {}}, "packages": packages}
    (trial.project / "bun.lock").write_text(json.dumps(lock))
    (program := trial.folder / "bun").write_text(f"#!{sys.executable}\n{INSTALLER}")
    program.chmod(0o755)
    with subprocess.Popen(
        [*trial.cluster.program, "run", "--", program, "install"],
        cwd=trial.project,
        env=trial.env,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:

        def ask(*requests):
            print(json.dumps(requests), file=process.stdin, flush=True)
            said = json.loads(process.stdout.readline())
            return [(status, direct, bytes.fromhex(body)) for status, direct, body in said]

        eventually(lambda: ask(get(names[0])) == [(200, True, files[names[0]])])
        yield ask, files


def test_a_stop_counts_on_a_connection_that_was_given_the_file(trial, installing):
    ask, files = installing
    name, other, _ = files
    trial.cluster.revoke(f"pkg:npm/{name}@1.0.0", reason=REASON)
    eventually(lambda: ask(get(name))[0][0] == 403)
    assert REASON.encode() in ask(get(name))[0][2]
    eventually(lambda: ask(get(other)) == [(200, True, files[other])])


def test_other_requests_go_to_the_server_and_answers_keep_their_order(installing):
    ask, files = installing
    name, other, unlocked = files
    assert ask(get(unlocked)) == ask(get(unlocked)) == [(200, False, files[unlocked])]
    eventually(lambda: ask(get(other)) == [(200, True, files[other])])
    assert ask(get(name, "Range: bytes=1-4")) == [(206, False, files[name][1:5])]
    order = [unlocked, name, other, name]
    assert [body for _, _, body in ask(*map(get, order))] == [files[it] for it in order]


@pytest.mark.parametrize("seed", range(3))
def test_only_one_whole_request_without_conditions_is_plain(seed):
    chance = random.Random(seed)
    usual = ["Accept: */*", "Connection: keep-alive", "Upgrade: h2c", "User-Agent: a/1 (close)"]
    other = ["Range: bytes=0-", "If-None-Match: x", "Content-Length: 1", "Connection: a, Close"]
    other += ["Transfer-Encoding: chunked", "Expect: 100-continue", "Upgrade: websocket", " fold"]
    for _ in range(300):
        headers = chance.sample(usual, chance.randrange(5))
        request = get("a", *headers).encode()
        assert plain_get(request) == "/a/-/a-1.0.0.tgz"
        cut = chance.randrange(1, len(request))
        assert not any(map(plain_get, (request[:cut], request[cut:], request + request[:cut])))
        spelled = chance.choice([str.upper, str.lower, str])(chance.choice(other))
        headers.insert(chance.randint(0, len(headers)), spelled)
        assert not plain_get(get("a", *headers).encode())


@pytest.mark.parametrize("env", [{}, {"PYTHONPATH": "."}])
def test_an_agent_keeps_nothing_of_the_command_that_has_started_it(trial, env):
    (trial.project / "uvloop.py").write_text("raise SystemExit('the project has run')")
    with (trial.folder / "held").open("w") as held:
        trial.keel("run", "--", "echo", "password", env=env, pass_fds=[held.fileno()])
    agent = Path(f"/proc/{control.find(trial.home).pid}")
    assert b"password" not in (agent / "cmdline").read_bytes()
    assert str(trial.home) in (agent / "cmdline").read_text()
    assert held.name not in [os.path.realpath(it) for it in (agent / "fd").iterdir()]
    assert os.readlink(agent / "cwd") == "/"

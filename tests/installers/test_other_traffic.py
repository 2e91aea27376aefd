"""Below `keel run`, requests to other sites keep their headers, certificates and pace."""

import gzip
import hashlib
import os
import shlex
import signal
import ssl
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest

from keelmirror.agent.base import control
from keelmirror.gate.pipes import feeds_code
from tests.installers.test_other_sites import UNPACK, has_run
from tests.support.cluster import eventually
from tests.support.packages import tar_bytes
from tests.support.paths import REASON


@pytest.fixture
def site(trial):
    """Serves `pages` at `url` and at `plain`, with ranges and gzip. One below /slow/ stops halfway
    for `pause` seconds, or until the project has a file `got`.
    """
    it = SimpleNamespace(pages={}, pause=60, was_early=False)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            status, fields, body = 200, {}, it.pages[self.path.rpartition("/")[2]]
            if wanted := self.headers["Range"]:
                first, last = (int(n or len(body) - 1) for n in wanted[6:].split("-"))
                fields = {"Content-Range": f"bytes {first}-{last}/{len(body)}"}
                status, body = 206, body[first : last + 1]
            elif "gzip" in self.headers.get("Accept-Encoding", ""):
                fields, body = {"Content-Encoding": "gzip"}, gzip.compress(body)
            self.send_response(status)
            for name, value in (fields | {"Content-Length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            if "/slow/" in self.path:
                self.wfile.write(body[: len(body) // 2])
                body, end = body[len(body) // 2 :], time.monotonic() + it.pause
                while not (got := (trial.project / "got").exists()) and time.monotonic() < end:
                    time.sleep(0.05)
                it.was_early = got
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    key, it.ca = trial.folder / "key", trial.folder / "certificate"
    new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=site"
    names = "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", it.ca
    trial.plain("openssl", *new.split(), *names)
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(it.ca, key)
    trial.env |= dict.fromkeys(("SSL_CERT_FILE", "CURL_CA_BUNDLE"), str(it.ca))
    (trial.user / ".wgetrc").write_text(f"ca_certificate = {it.ca}\n")
    with (
        ThreadingHTTPServer(("127.0.0.1", 0), Handler) as secure,
        ThreadingHTTPServer(("127.0.0.1", 0), Handler) as plain,
    ):
        secure.socket = context.wrap_socket(secure.socket, server_side=True)
        for server in (secure, plain):
            server.handle_error = lambda *_: None
            threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        it.url = f"https://127.0.0.1:{secure.server_port}"
        it.plain = f"http://127.0.0.1:{plain.server_port}"
        yield it
        secure.shutdown()
        plain.shutdown()


def revoke(trial, content):
    trial.victim = f"sha256:{hashlib.sha256(content).hexdigest()}"
    trial.revoke()


@pytest.mark.parametrize("options", [(), ("--no-gate",)])
def test_a_download_keeps_its_range_and_its_encoding(trial, site, options):
    records = [gzip.compress(b"record %d\n" % it) for it in range(3)]
    site.pages = {"data.tar.gz": b"".join(records), "page": b"hello\n"}
    second = f"{len(records[0])}-{len(records[0] + records[1]) - 1}"
    script = f"""for at in {site.url} {site.plain}; do
        curl -sf -r 0-9 -o a $at/data.tar.gz; curl -sf -r 10- -o b $at/data.tar.gz; cat a b | cksum
        curl -sf -C - -o a $at/data.tar.gz; cksum <a
        curl -sf -r {second} $at/data.tar.gz | gunzip
        curl -sf -H 'Accept-Encoding: gzip' $at/page | gunzip
    done"""
    command = "bash", "-eo", "pipefail", "-c", script
    assert trial.keel("run", *options, "--", *command).stdout == trial.plain(*command).stdout


def test_stopped_bytes_do_not_run_in_parts_or_in_another_form(trial, site):
    script = f"echo {trial.name} ran\n".encode()
    site.pages = {"script": script}
    lines = [
        f"(curl -sf -r 0-3 {site.url}/script; curl -sf -r 4- {site.url}/script) | sh",
        f"curl -sf -H 'Accept-Encoding: gzip' {site.url}/script | gunzip | sh",
        f"curl -sf -w '\\n' {site.url}/script | sh",
        f"curl -sf {site.url}/script {site.url}/script | sh",
        f"echo '-w \"\\n\"' >.curlrc; CURL_HOME=$PWD curl -sf {site.url}/script | sh",
        f"wget -qO- {site.url}/script | sh",
        f"wget -qO- {site.plain}/script | env A=1 sh",
    ]
    for line in lines:
        assert has_run(trial, line), trial.result.output
    revoke(trial, script)
    for line in lines:
        assert not has_run(trial, line) and REASON in trial.result.stderr, (line, trial.result)


def test_wget_and_a_curl_with_its_own_ca_get_an_archive_unless_it_is_stopped(trial, site):
    site.pages["tool.tar.gz"] = archive = tar_bytes({"tool": f"echo {trial.name} ran\n"})
    url, unpack = f"{site.url}/tool.tar.gz", "tar xzf tool.tar.gz; sh tool"
    lines = [
        f"wget -nv {url}; {unpack}",
        f"wget -nv -O- {url} | tar xz; sh tool",
        f"curl -sS --cacert {site.ca} -O {url}; {unpack}",
        f"CURL_CA_BUNDLE={site.ca} curl -sS {url} | tar xz; sh tool",
        f"bash -c 'curl -sSf -o >(tar xzO | sh) {url}; wait $!'",
    ]
    for line in lines:
        assert has_run(trial, line), trial.result.output
    trial.run("wget", "-nv", url)
    revoke(trial, archive)
    for line in lines:
        assert not has_run(trial, line) and REASON in trial.result.stderr, (line, trial.result)


def test_a_stopped_archive_does_not_run_with_something_added_to_it(trial, site):
    archive = tar_bytes({"tool": f"echo {trial.name} ran\n"})
    site.pages = {"a.tgz": archive, "page": b"hello\n"}
    url, unpack = f"{site.url}/a.tgz", "tar xzf t || true; sh tool"
    code = 'import sys, tarfile; tarfile.open(None, "r|gz", sys.stdin.buffer).extractall()'
    lines = [
        f"curl -sf -w 200 {url} | {sys.executable} -c '{code}' || true; sh tool",
        f"curl -sf -w 200 {url} >t || true; {unpack}",
        f"curl -sf -w 200 -o - {url} >t || true; {unpack}",
        f"curl -sf {url} {site.url}/page >t || true; {unpack}",
        f"echo | gzip >t; curl -sf {url} >>t || true; zcat t | tail -c +2 | tar x; sh tool",
        f"curl -sSf --cacert {site.ca} -w 200 -C - -o t {url}; {unpack}",
        f"wget -nv {url} {site.url}/page; mv a.tgz t; {unpack}",
    ]
    for line in lines:
        assert has_run(trial, f"rm -f t; {line}"), (line, trial.result.output)
    revoke(trial, archive)
    for line in lines:
        assert not has_run(trial, f"rm -f t; {line}"), line
        assert REASON in trial.result.stderr, (line, trial.result)


@pytest.mark.parametrize("at", ["url", "plain"])
def test_a_program_gets_bytes_of_an_archive_before_it_is_whole(trial, site, at):
    site.pages["data.tar.gz"] = content = gzip.compress(os.urandom(1 << 20))
    url, saved = f"{getattr(site, at)}/slow/data.tar.gz", trial.project / "saved"
    reading = "import sys, urllib.request as it; got = it.urlopen(sys.argv[1]); start = got.read(2)"
    saving = "open('got', 'w'); open('saved', 'wb').write(start + got.read())"
    growing = "until [ $(cat saved | wc -c) -gt 400000 ]; do sleep 0.1; done; touch got"
    for command in (
        (sys.executable, "-c", f"{reading}; {saving}", url),
        ("sh", "-c", f"curl -sSf -o saved {url} & {growing}; wait"),
    ):
        trial.run(*command)
        assert site.was_early and saved.read_bytes() == content
        saved.unlink()
        (trial.project / "got").unlink()


def test_a_slow_download_that_is_stopped_does_not_run(trial, site):
    """Its first half has all that is needed."""
    code = f"echo {trial.name} ran\n"
    archive = tar_bytes({"tool": code, "zeal": os.urandom(1 << 18).hex()})
    site.pages, site.pause = {"a.tar.gz": archive, "script": f"{code}{'#' * 99}\n".encode()}, 2
    revoke(trial, archive)
    revoke(trial, site.pages["script"])
    for at in (f"{site.url}/slow", f"{site.plain}/slow"):
        for line in (
            f"{UNPACK} {at}/a.tar.gz || sh tool",
            f"curl -s {at}/a.tar.gz | tar xz || sh tool",
            f"curl -sO {at}/a.tar.gz || true; tar xzf a.tar.gz || true; sh tool",
            f'eval "$(curl -s {at}/script)"',
            f"bash -c 'source <(curl -s {at}/script)'",
        ):
            assert not has_run(trial, line) and REASON in trial.result.stderr, (line, trial.result)


def test_nor_an_archive_that_takes_long_for_a_reader_that_keel_does_not_know(trial, site):
    archive = tar_bytes({"tool": f"echo {trial.name} ran\n", "zeal": os.urandom(1 << 18).hex()})
    site.pages, site.pause = {"a.tar.gz": archive}, 33
    revoke(trial, archive)
    code = 'import sys, tarfile; tarfile.open(None, "r|gz", sys.stdin.buffer).extractall()'
    line = f"curl -s {site.url}/slow/a.tar.gz | {sys.executable} -c '{code}' || sh tool"
    assert not has_run(trial, line) and REASON in trial.result.stderr, trial.result.output


def test_a_stream_reaches_a_loop_and_a_compressor(trial, site):
    site.pages["events"] = b"first\nlater\n"
    curl = f"curl -sN {site.url}/slow/events"
    trial.run("bash", "-c", f"while read -r it; do touch got; done < <({curl})")
    assert site.was_early
    (trial.project / "got").unlink()
    assert trial.run("sh", "-c", f"{curl} --max-time 25 | gzip >it; zcat it").stdout == "first\n"


_LOOP = "while read -r it; do :; done"
READERS = {
    "{} | sh": True,
    "{} | env A=1 sh": True,
    "ln -s /bin/sh sudo; {} | ./sudo -c 'sleep 600; : -u node sh'": True,
    "ln -s /bin/sh sudo; {} | ./sudo -c 'sleep 600; : tee log'": False,
    "{} | gzip -dc >file": True,
    "{} | xz --decompress | tar x": True,
    "sh < <({})": True,
    "source <({})": True,
    "source /dev/stdin < <({})": True,
    "bash -euo pipefail <({})": True,
    "tar xf <({})": True,
    "{} | gzip >file": False,
    "{} | xz -9 >file": False,
    "{} | env A=1 wc": False,
    "{} | gunzip | grep it": False,
    f"{_LOOP} < <({{}})": False,
    "sort <({}); true": False,
    "echo 'sort $1' >script; bash script <({}); true": False,
}


@pytest.mark.parametrize("from_input", [False, True])
@pytest.mark.parametrize("line", READERS)
def test_which_readers_take_code(tmp_path, line, from_input):
    wanted = READERS[line]
    line = line.format("sh -c 'echo $$ >new; mv new pid; exec sleep 600'")
    command = ["bash", "-c", 'bash <<<"$0"' if from_input else 'eval "$0"', line]
    with subprocess.Popen(command, cwd=tmp_path, start_new_session=True) as shell:
        try:
            eventually((tmp_path / "pid").exists)
            pid = int((tmp_path / "pid").read_text())
            eventually(lambda: all(feeds_code(pid) == wanted for _ in range(5)))
        finally:
            os.killpg(shell.pid, signal.SIGKILL)


@pytest.mark.parametrize("download", ["curl -fsSL", "curl -sS -w '\\n'", "wget --tries=3 -qO-"])
@pytest.mark.parametrize("options", ["", "--no-gate"])
def test_a_shell_of_keel_setup_says_why_a_piped_script_is_refused(trial, site, download, options):
    site.pages["install"] = script = f"#!/bin/sh\necho {trial.name} ran\n".encode()
    revoke(trial, script)
    setup = f'eval "$({shlex.join(trial.cluster.program)} setup --env {options})"'
    result = trial.plain("bash", "-c", f"{setup}; {download} {site.plain}/install | sh", code=None)
    assert not result.stdout.strip() and result.stderr.count(REASON) == 1, result.output


_EXPORT = """
import socket, subprocess, sys, time
server = socket.create_server(("127.0.0.1", 0))
curl = subprocess.Popen(["curl", "-sNo", "rows", f"http://127.0.0.1:{server.getsockname()[1]}/"])
(connection := server.accept()[0]).recv(9999)
connection.sendall(b"HTTP/1.0 200 OK\\r\\n\\r\\nfirst row\\n")
print(curl.wait())
"""


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM])
def test_an_answer_that_the_agents_end_cuts_is_seen_to_be_cut(trial, ending):
    def end():
        eventually(lambda: (trial.project / "rows").exists())
        os.kill(control.find(trial.home).pid, ending)

    (ender := threading.Thread(target=end)).start()
    assert trial.run(sys.executable, "-c", _EXPORT, code=None).stdout == "56\n"
    ender.join()

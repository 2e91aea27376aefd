"""Below `keel run`, stopped bytes do not run, whichever site has them."""

import gzip
import hashlib
import os
import shlex
import shutil
import ssl
import sys
import threading
import time
from functools import partial
from http.server import ThreadingHTTPServer

import pytest
import pyzstd

from tests.support.cluster import eventually
from tests.support.packages import tar_bytes
from tests.support.paths import REASON, _Quiet
from tests.support.pythons import sha256

FETCH = f"{sys.executable} -c 'import sys, urllib.request as it; it.urlretrieve(*sys.argv[1:])'"
OPENING = "import os, sys, tarfile, urllib.request as it; got = it.urlopen(sys.argv[1])"
RUN = f"{sys.executable} -c '{OPENING}; os.system(got.read())'"
UNPACK = f"""{sys.executable} -c '{OPENING}; tarfile.open(None, "r|gz", got).extractall()'"""


@pytest.fixture
def maker(trial):
    """The address of a site with TLS, which has the files of `trial.dist`."""
    key, certificate = trial.folder / "key", trial.folder / "certificate"
    new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=maker"
    names = "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate
    trial.plain("openssl", *new.split(), *names)
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(certificate, key)
    trial.env |= dict.fromkeys(("SSL_CERT_FILE", "CURL_CA_BUNDLE"), str(certificate))
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(_Quiet, directory=trial.dist)) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        yield f"https://127.0.0.1:{server.server_port}"
        server.shutdown()


def offer(trial):
    """A script, a program and an archive, whose bytes no other test has."""
    (trial.dist / "script").write_text(script := f"#!/bin/sh\necho {trial.name} ran\n")
    (trial.dist / "latest").write_bytes(tar_bytes({"tool": script}))
    with open(shutil.copy("/bin/echo", trial.dist / "program"), "ab") as program:
        program.write(os.urandom(8))


def has_run(trial, line):
    shutil.rmtree(trial.project)
    trial.project.mkdir()
    trial.result = trial.run("sh", "-ec", line, code=None)
    return f"{trial.name} ran\n" in trial.result.stdout


STEPS = {
    "script": [
        "curl -fsS -o tool {url}/script; chmod +x tool; ./tool",
        "curl -fsS {url}/script | sh",
        "curl -fsS {url}/script | sh -s -- word",
        'sh -c "$(curl -fsSk {url}/script)"',
        "bash -c 'bash <(curl -fsS {url}/script)'",
        "curl -fsSO {url}/script; . ./script",
        "curl -fsS {url}/latest | tar xz; ./tool",
        "{fetch} {url}/script tool; sh tool",
        "curl -fsSk {url}/script | sh",
        "curl -fsS --noproxy '*' --cacert ../certificate {url}/script | sh",
        'eval "$(curl -fsS {url}/script)"',
        "{run} {plain}/script",
    ],
    "program": [
        "curl -fsS {url}/program >~/tool; chmod +x ~/tool; ~/tool {name} ran",
        "{fetch} {url}/program tool; chmod +x tool; ./tool {name} ran",
    ],
    "latest": [
        "curl -fsS {url}/latest | tar xz; ./tool",
        "curl -fsS {url}/latest | cat | tar xzO",
        "{unpack} {plain}/latest; sh tool",
    ],
}


@pytest.mark.parametrize("file", STEPS)
def test_a_revoked_download_does_not_run(trial, maker, file):
    offer(trial)
    words = {"url": maker, "plain": trial.serve(trial.dist), "name": trial.name}
    lines = [it.format(**words, fetch=FETCH, run=RUN, unpack=UNPACK) for it in STEPS[file]]
    for line in lines:
        assert has_run(trial, line) and not trial.result.returncode, trial.result.output
    trial.victim = f"sha256:{sha256(trial.dist / file)}"
    trial.revoke()
    for line in lines:
        assert not has_run(trial, line), line
        assert REASON in trial.result.stderr, trial.result.output


def test_nor_is_it_left_for_a_later_step(trial, maker):
    offer(trial)
    trial.victim = f"sha256:{sha256(trial.dist / 'script')}"
    trial.revoke()
    assert REASON in trial.run("curl", "-fsSo", "tool", f"{maker}/script", code=3).stderr
    assert not [*trial.project.iterdir()]


def test_a_plain_download_is_refused_in_a_way_that_no_program_tries_again(trial):
    offer(trial)
    body, asked = (trial.dist / "script").read_bytes(), []

    class AtOnce(_Quiet):
        def do_GET(self):
            asked.append(self.path)
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    url = trial.serve(trial.dist, handler=AtOnce)
    trial.victim = f"sha256:{sha256(trial.dist / 'script')}"
    trial.revoke()
    for line in (f"wget --tries=2 -O tool {url}", f"curl -sS -o tool {url}", f"{RUN} {url}"):
        assert not has_run(trial, f"{line}; echo went on") and not trial.result.stdout
        assert trial.result.returncode and REASON in trial.result.stderr, trial.result.output
    assert len(asked) == 3 and "403" in trial.result.stderr


@pytest.mark.parametrize(("coding", "module"), [("gzip", gzip), ("zstd", pyzstd)])
def test_an_encoded_plain_answer_counts_by_what_it_decodes_to(trial, coding, module):
    code = f"echo {trial.name} ran\n".encode() + b"#\n" * 300_000

    class Encoding(_Quiet):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Encoding", coding)
            self.end_headers()
            self.wfile.write(module.compress(code))

    decoding = f'__import__("{module.__name__}").decompress(got.read())[:99]'
    line = f"{RUN.replace('got.read()', decoding)} {trial.serve(trial.dist, handler=Encoding)}"
    assert has_run(trial, line), trial.result.output
    trial.victim = f"sha256:{hashlib.sha256(code).hexdigest()}"
    trial.revoke()
    assert not has_run(trial, line) and REASON in trial.result.stderr, trial.result.output


def test_a_server_may_wait_with_its_body_until_the_head_has_arrived(trial):
    class Waiting(_Quiet):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            eventually((trial.project / "got").exists)
            self.wfile.write(b"echo it ran")

    line = RUN.replace("os.system", 'open("got", "w"); os.system')
    url = trial.serve(trial.dist, handler=Waiting)
    assert trial.run("sh", "-c", f"{line} {url}").stdout == "it ran\n"


def test_a_piped_download_may_trust_its_site_in_its_own_way(trial, maker):
    offer(trial)
    certificate = trial.env.pop("SSL_CERT_FILE") and trial.env.pop("CURL_CA_BUNDLE")
    for words in ("-fsSk", f"-fsS --cacert {certificate}"):
        assert has_run(trial, f"curl {words} {maker}/script | sh"), trial.result.output


def test_a_shell_of_keel_setup_says_why_its_download_is_gone(trial, maker):
    offer(trial)
    trial.victim = f"sha256:{sha256(trial.dist / 'script')}"
    trial.revoke()
    setup = f'eval "$({shlex.join(trial.cluster.program)} setup --env)"'
    script = f"{setup}; curl -fsSO {maker}/script; sh script"
    result = trial.plain("bash", "-ec", script, code=None)
    assert result.returncode and not result.stdout and REASON in result.stderr, result.output


@pytest.mark.parametrize("reader", ["{ read -r it; echo $it >got; }", "sh -c 'head -1 >got'"])
def test_a_stream_of_data_is_not_held_back_until_its_end(trial, reader):
    class Endless(_Quiet):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b"first\n")
            eventually(lambda: got.exists() and got.read_text())
            early.set()

    got, early = trial.project / "got", threading.Event()
    trial.run("sh", "-c", f"curl -sN {trial.serve(trial.dist, handler=Endless)}/ | {reader}")
    assert early.is_set()


@pytest.mark.parametrize("framing", ["Content-Length", "Transfer-Encoding", "Connection"])
def test_code_that_looks_like_a_stream_of_data_never_gets_its_end(trial, framing):
    """Its first part has gone on before its digest can be known."""
    parts = f"echo {trial.name} ran\n".encode(), b"#\n"
    values = {"Content-Length": len(b"".join(parts)), "Transfer-Encoding": "chunked"}

    class Slow(_Quiet):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.send_response(200)
            self.send_header(framing, values.get(framing, "close"))
            self.end_headers()
            for part in (*parts, b""):
                is_chunked = framing == "Transfer-Encoding"
                self.wfile.write(b"%x\r\n%b\r\n" % (len(part), part) if is_chunked else part)
                time.sleep(0.3 if part is parts[0] else 0)

    url = trial.serve(trial.dist, handler=Slow)
    lines = f"""eval "$(curl -sN --noproxy '*' {url} | cat)\"""", f"{RUN} {url}"
    for line in lines:
        assert has_run(trial, line) and not trial.result.returncode, trial.result.output
    trial.victim = f"sha256:{hashlib.sha256(b''.join(parts)).hexdigest()}"
    trial.revoke()
    for line in lines:
        assert not has_run(trial, line) and REASON in trial.result.stderr, trial.result.output


def test_a_piped_curl_keeps_its_output_its_exit_code_and_its_signals(trial):
    (trial.dist / "large").write_bytes(b"PK\3\4" + os.urandom(20 << 20))
    url = trial.serve(trial.dist)
    script = f"""
        {{ curl -s {url}/large; echo end; }} | sha256sum
        curl -s {url}/large <&- 2>&- | wc -c
        said=$(curl -fsS {url}/missing 2>&1); echo $? $said
        {{ curl -s file:///dev/urandom; echo $? >&3; }} 3>code | head -c2 | wc -c; cat code
        mkfifo never; curl -s file://$PWD/never & exec 3>never; kill $!; wait $!; echo $?; rm never
    """
    assert trial.run("sh", "-c", script).stdout == trial.plain("sh", "-c", script).stdout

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
import zlib
from functools import partial
from http.server import ThreadingHTTPServer

import pytest
import pyzstd

from tests.support.cluster import eventually
from tests.support.packages import tar_bytes
from tests.support.paths import REASON, _Quiet
from tests.support.pythons import sha256
from tests.support.tools import NODE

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
        "{fetch} {url}/script tool; bash -euo pipefail tool",
        "{fetch} {url}/script tool; . ./tool",
        "{fetch} {url}/script tool; sh < tool",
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


def answering(body, status=200, **headers):
    class Answering(_Quiet):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(status)
            for name, value in headers.items():
                self.send_header(name.replace("_", "-"), value)
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            self.do_GET()

    return Answering


def run_only_until_revoked(trial, code, lines):
    for line in lines:
        assert has_run(trial, line), trial.result.output
    trial.victim = f"sha256:{hashlib.sha256(code).hexdigest()}"
    trial.revoke()
    for line in lines:
        assert not has_run(trial, line) and REASON in trial.result.stderr, (line, trial.result)


def test_an_encoded_plain_answer_counts_by_what_it_decodes_to(trial):
    code, lines = f"echo {trial.name} ran\n".encode() + b"#\n" * 300_000, []
    for coding, body, decoding in (
        ("gzip", gzip.compress(code), "gzip.decompress(got.read())"),
        ("gzip", gzip.compress(code[:9]) + gzip.compress(code[9:]), "gzip.decompress(got.read())"),
        ("zstd", pyzstd.compress(code), "pyzstd.decompress(got.read())"),
        ("deflate", zlib.compress(code, wbits=-15), "zlib.decompress(got.read(), -15)"),
        (
            "zstd, gzip",
            gzip.compress(pyzstd.compress(code)),
            "pyzstd.decompress(gzip.decompress(got.read()))",
        ),
    ):
        url = trial.serve(trial.dist, handler=answering(body, Content_Encoding=coding))
        run = RUN.replace("got.read()", f"{decoding}[:99]")
        lines.append(f"{run.replace('tarfile', 'gzip, pyzstd, zlib')} {url}")
    run_only_until_revoked(trial, code, lines)


def test_a_plain_answer_counts_whatever_its_server_calls_it(trial):
    code = f"echo {trial.name} ran\n".encode()
    kinds = "application/json", "text/html", "application/xml", "image/png"
    urls = [trial.serve(trial.dist, handler=answering(code, Content_Type=it)) for it in kinds]
    urls.append(trial.serve(trial.dist, handler=answering(code, 203)))
    lines = [f"{RUN} {it}" for it in urls]
    lines.append(lines[0].replace("argv[1]", "argv[1], bytes(1)"))  # which makes it a POST
    lines.append(f"PIP_INDEX_URL={urls[0]}/simple {RUN} {urls[0]}/a/script")  # at a source
    shell = "child_process.execSync(await it.text(), {stdio: [0, 1, 2]})"
    tunnelling = f"fetch(process.argv[1]).then(async it => {shell})"
    lines.append(f"{NODE} --use-env-proxy -e '{tunnelling}' {urls[0]}")
    run_only_until_revoked(trial, code, lines)


_BROTLI = """
const [http, zlib] = [require("http"), require("zlib")], [url] = process.argv.slice(1);
const get = async at => {
    const answer = await fetch(at, {headers: {"Accept-Encoding": "br"}});
    console.log(answer.headers.get("Content-Encoding"), await answer.text());
    process.exit();
};
const server = http.createServer((request, answer) => {
    answer.setHeader("Content-Encoding", request.headers["accept-encoding"]);
    answer.end(zlib.brotliCompressSync("text"));
}).listen(0, "127.0.0.1", () => get(url || `http://127.0.0.1:${server.address().port}`));
"""


def test_brotli_is_declined_unless_the_command_is_its_own_server(trial):
    class Echoing(_Quiet):
        def do_GET(self):
            answering(self.headers["Accept-Encoding"].encode()).do_GET(self)

    def fetched(url):
        return trial.run(NODE, "--use-env-proxy", "-e", _BROTLI, url, code=None)

    assert fetched("").stdout == "br text\n"
    assert fetched(trial.serve(trial.dist, handler=Echoing)).stdout == "null identity\n"
    stored = answering(b"\x8b\x01\x80text\x03", Content_Encoding="br")
    unasked = fetched(trial.serve(trial.dist, handler=stored))
    assert "text" not in unasked.stdout and "such as Brotli" in unasked.stderr, unasked.output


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


def test_a_saved_script_without_a_first_line_is_judged_however_it_is_read(trial, maker):
    (trial.dist / "env").write_text(f"echo {trial.name} ran\n")
    (trial.dist / "get").write_text(f"print('{trial.name} ran')\n")
    inside = f'import os; os.system("curl -fsSO {maker}/get"); exec(open("get").read())'
    lines = [
        f"curl -fsSO {maker}/env; . ./env",
        f"curl -fsSO {maker}/env; bash < env",
        f"curl -fsSO {maker}/get; {sys.executable} - < get",
        f"{sys.executable} -c '{inside}'",
        f"{FETCH} {maker}/get get; {sys.executable} -W ignore -X utf8 get",
        f"{FETCH} {maker}/env env; bash -c 'cat /etc/passwd{{,,,,,,,,,}}; source ./env'",
    ]
    assert all(has_run(trial, it) for it in lines)
    digests = (f"sha256:{sha256(trial.dist / it)}" for it in ("env", "get"))
    trial.cluster.revoke(*digests, reason=REASON, code=None)
    for line in lines:
        assert not has_run(trial, line) and trial.result.returncode == 3, line

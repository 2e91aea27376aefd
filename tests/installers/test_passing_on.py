"""What the catalog does not answer reaches its own host, and fails as it would without keel."""

import os
import socket
import ssl
import struct
import sys
from http.server import BaseHTTPRequestHandler

import pytest

from keelmirror.cluster.ports import free_ports
from keelmirror.trust import certificates
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python
from tests.support.tools import CURL
from tests.support.upstream import Said, gzipped, running_upstream


def echo(trial, name, tls=None):
    """A server that keeps every connection, and what it was sent."""
    seen = []

    class Echo(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def __init__(self, connection, *arguments, directory):
            with tls.wrap_socket(connection, server_side=True) if tls else connection as own:
                super().__init__(own, *arguments)

        def body(self):
            if not self.headers["Transfer-Encoding"]:
                return self.rfile.read(int(self.headers["Content-Length"] or 0))
            body = b""
            while size := int(self.rfile.readline(), 16):
                body += self.rfile.read(size + 2)[:-2]
            self.rfile.readline()
            return body

        def do_GET(self):
            seen.append((self.command, self.path, self.headers["Authorization"], self.body()))
            self.send_response(200)
            self.send_header("Content-Length", str(len(name)))
            self.end_headers()
            self.wfile.write(name.encode())
            self.close_connection = False

        do_POST = do_PUT = do_GET

        def log_message(self, *_):
            pass

    return trial.serve(trial.project, handler=Echo), seen


@pytest.mark.parametrize("framing", ["", "X-Any: 1", "Transfer-Encoding: chunked"])
def test_each_request_on_a_kept_connection_reaches_only_its_own_host(trial, framing):
    (first, saw_first), (second, saw_second) = echo(trial, "first."), echo(trial, "second.")
    (file := trial.project / "body").write_bytes(body := os.urandom(3 << 20) if framing else b"")
    upload = ["-H", framing, "--data-binary", f"@{file}"] if framing else []
    then = "--next", "-H", "Authorization: secret", second
    assert trial.run(CURL, "-s", *upload, first, *then).stdout == "first.second."
    assert [it[2:] for it in saw_first] == [(None, body)]
    assert saw_second == [("GET", "/", "secret", b"")]


PIPELINING = """\
import os, socket, sys
proxy = socket.create_connection(("127.0.0.1", int(os.environ["http_proxy"].rpartition(":")[2])))
proxy.sendall("".join(f"GET {url}/ HTTP/1.1\\r\\n\\r\\n" for url in sys.argv[1:]).encode())
print(proxy.makefile().read())
"""


def test_a_request_that_is_sent_ahead_does_not_reach_the_host_before_it(trial):
    (first, saw_first), (second, _) = echo(trial, "first."), echo(trial, "second.")
    said = trial.run(sys.executable, "-c", PIPELINING, first, second).stdout
    assert "Connection: close" in said and said.endswith("first.\n") and len(saw_first) == 1


@pytest.mark.parametrize("is_source", [False, True])
def test_a_closed_port_gives_no_answer(trial, is_source):
    url = f"http://127.0.0.1:{free_ports(1)[0]}"
    env = {"ANY_INDEX_URL": f"{url}/simple"} if is_source else {}
    result = trial.run(CURL, "-s", f"{url}/health", env=env, code=None)
    assert result.returncode and not result.stdout


def test_an_answer_that_its_server_resets_is_not_taken_for_whole(trial):
    class Cut(BaseHTTPRequestHandler):
        def __init__(self, *arguments, directory):
            super().__init__(*arguments)

        def do_GET(self):
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\nthe first half")
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            os.close(self.connection.detach())

    assert trial.run(CURL, "-s", trial.serve(trial.project, handler=Cut), code=None).returncode


@pytest.mark.parametrize("words", ["-f /api/", "-i /api/", "-L /tool_1.9.tar.gz", "-L /data.zip"])
def test_curls_own_arguments_close_no_host(trial, words):
    (url, _), (option, path) = echo(trial, "the content"), words.split()
    assert trial.run(CURL, "-s", option, url + path).stdout.endswith("the content")


@pytest.mark.parametrize("options", [[], ["--proxytunnel"]])
def test_a_registrys_host_serves_its_other_paths_and_takes_uploads(trial, options):
    url, seen = echo(trial, "the forge")
    (trial.user / ".npmrc").write_text(f"@team:registry={url}/packages/npm/\n")
    curl = CURL, "-s", *options, "-H", "Authorization: mine", "-H", "Accept: application/json"
    assert trial.run(*curl, f"{url}/api/jobs?q=a%2Fb").stdout == "the forge"
    assert trial.run(*curl, "-XPUT", "-d", "new", f"{url}/packages/npm/lib").stdout == "the forge"
    assert "unlisted" in trial.run(*curl, f"{url}/packages/npm/lib").stdout
    assert seen == [
        ("GET", "/api/jobs?q=a%2Fb", "mine", b""),
        ("PUT", "/packages/npm/lib", "mine", b"new"),
    ]


@pytest.mark.parametrize("name", ["renamed.zip", "download"])
def test_stopped_bytes_are_not_passed_on_from_a_source_under_any_name(trial, name):
    py = Python(trial, "uv")
    content, got = py.bad_wheel().read_bytes(), trial.project / "got"
    (py.other / name).write_bytes(content)
    py.use_index(py.index())
    command = CURL, "-sf", "-o", "got", py.index().replace("simple/", name)
    trial.run(*command)
    assert got.read_bytes() == content
    got.unlink()
    trial.revoke()
    assert REASON in trial.run(*command, code=22).stderr and not got.exists()


def test_a_login_goes_only_to_a_host_that_the_users_own_certificates_vouch_for(trial):
    (ca := trial.user / "ca.pem").write_bytes(secret := certificates.new_ca())
    (own := trial.user / "host.pem").write_bytes(certificates.issue(secret, "team", "127.0.0.1"))
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(own)
    url, seen = echo(trial, "the forge", tls)
    trial.env["ANY_INDEX_URL"] = (url := url.replace("http", "https")) + "/simple"
    upload = CURL, "-s", "-H", "Authorization: mine", "-d", "new", f"{url}/upload"
    result = trial.run(*upload, code=None)
    assert result.returncode and "certificate" in result.stderr and not seen
    assert trial.run(*upload, env={"SSL_CERT_FILE": str(ca)}).stdout == "the forge"
    assert seen == [("POST", "/upload", "mine", b"new")]


@pytest.mark.parametrize("way", ["range", "encoded", "redirect"])
def test_stopped_bytes_are_not_passed_on_in_another_form(trial, tmp_path, way):
    content, got = Python(trial, "uv").bad_wheel().read_bytes(), trial.project / "got"
    with running_upstream(tmp_path / "a") as forge, running_upstream(tmp_path / "b") as store:
        store.files["/blob"] = content
        part = Said(206, content, {"Content-Range": f"bytes 0-{len(content) - 1}/{len(content)}"})
        ways = {
            "range": [part, Said(body=content)],  # to the request, and to one without its range
            "encoded": [gzipped(Said(body=content))],
            "redirect": [Said(302, headers={"Location": f"{store.url}/blob"})],
        }
        answers = iter(ways[way])
        forge.twists["/download"] = lambda _: next(answers)
        trial.env["ANY_INDEX_URL"] = f"{forge.url}/simple"
        options = {"range": "-r0-", "encoded": "--compressed", "redirect": "-L"}
        command = CURL, "-sf", "-o", "got", options[way], f"{forge.url}/download"
        trial.run(*command)
        assert got.read_bytes() == content
        answers = iter(ways[way])
        got.unlink()
        trial.revoke()
        assert REASON in trial.run(*command, code=22).stderr and not got.exists()


LIKE_PIP = """\
import re, sys
from urllib.parse import urljoin
from urllib.request import urlopen
page = sys.argv[2] + sys.argv[3] + "/"
link = re.search('href="([^"#]+)', urlopen(page).read().decode())[1]
print("got", len(urlopen(urljoin(page, link)).read()))
"""


def test_an_unknown_installers_short_option_names_a_source(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    (script := trial.project / "installer.py").write_text(LIKE_PIP)
    command = sys.executable, script, "-i", py.index(), py.name
    assert "got" in trial.run(*command).stdout
    trial.revoke()
    result = trial.run(*command, code=1)
    assert REASON in result.stderr and not result.stdout


@pytest.mark.parametrize("path", ["/subjects", "/subjects/a/versions/latest", "/config/"])
def test_a_variable_may_name_another_kind_of_registry(trial, path):
    url, _ = echo(trial, '["orders"]')
    command = CURL, "-s", "-H", "Accept: application/json", url + path
    assert trial.run(*command, env={"SCHEMA_REGISTRY_URL": url}).stdout == '["orders"]'


@pytest.mark.parametrize("path", ["tool/1.0/tool-1.0.jar", "NAME-1.0.0-py3-none-any.whl"])
def test_a_host_that_is_no_registry_serves_its_own_file_of_a_packages_name(trial, path):
    Python(trial, "uv").bad_wheel()
    host, _ = echo(trial, "the content")
    trial.env["SCHEMA_REGISTRY_URL"] = host if path.endswith(".jar") else f"{host}/schemas"
    url = f"{host}/org/{path.replace('NAME', trial.name)}"
    assert trial.run(CURL, "-sf", url).stdout == "the content"
    trial.revoke()
    result = trial.run(CURL, "-sf", url, code=None)
    assert (REASON in result.stderr) == (not result.stdout) == ("NAME" in path)


TITLED = """\
import ctypes, os, sys, urllib.request
opener = urllib.request.build_opener()
start, end = map(int, open("/proc/self/stat").read().rpartition(")")[2].split()[47:49])
ctypes.memset(start, 0, end - start)
print(opener.open(sys.argv[1]).read().decode())
"""


@pytest.mark.parametrize("how", ['exec "$0" run -- "$@"', 'eval "$("$0" setup --env)"; "$@"; exit'])
def test_a_program_whose_title_overwrites_its_environment_keeps_its_network(trial, how):
    command = sys.executable, "-c", TITLED, echo(trial, "the content")[0]
    assert "the content" in trial.plain("sh", "-c", how, BIN / "keel", *command).stdout


@pytest.mark.parametrize("trusted", [True, False])
def test_an_https_request_without_a_tunnel_leaves_with_tls(trial, trusted):
    """As axios sends it."""
    (ca := trial.user / "ca.pem").write_bytes(secret := certificates.new_ca())
    (own := trial.user / "host.pem").write_bytes(certificates.issue(secret, "team", "127.0.0.1"))
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(own)
    url, seen = echo(trial, "the answer", tls)
    target = url.replace("http", "https") + "/deploy"
    command = CURL, "-s", "-H", "Authorization: secret", "--request-target", target, url
    env = {"SSL_CERT_FILE": str(ca)} if trusted else {}
    result = trial.run(*command, env=env, code=None)
    assert (result.stdout == "the answer") == trusted != ("certificate" in result.stderr.lower())
    assert seen == [("GET", "/deploy", "secret", b"")] * trusted


@pytest.mark.parametrize("addresses", ["127.0.0.1", "127.0.0.3,127.0.0.1"])
def test_curls_own_answer_for_a_name_is_followed(trial, addresses):
    port = echo(trial, "the canary")[0].rpartition(":")[2]
    # Nothing listens at the address that is asked for.
    command = CURL, "-s", "--resolve", f"127.0.0.2:{port}:{addresses}", f"http://127.0.0.2:{port}"
    assert trial.run(*command).stdout == "the canary"


def test_a_name_below_localhost_reaches_loopback(trial):
    url, _ = echo(trial, "here")
    assert trial.run(CURL, "-sSf", url.replace("127.0.0.1", "app.localhost")).stdout == "here"


@pytest.mark.parametrize("field", ["Content-Length: 4, 4", "Transfer-Encoding: identity"])
def test_an_answer_with_odd_framing_arrives_as_it_was_sent(trial, field):
    class Odd(BaseHTTPRequestHandler):
        def __init__(self, *arguments, directory):
            super().__init__(*arguments)

        def do_GET(self):
            self.wfile.write(f"HTTP/1.1 200 OK\r\n{field}\r\n\r\nbody".encode())

    url = trial.serve(trial.project, handler=Odd)
    assert trial.run(sys.executable, "-c", PIPELINING, url).stdout.endswith("\nbody\n")

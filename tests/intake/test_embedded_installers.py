"""An installer inside a program that keel does not know lets no namesake in either."""

import ssl
import sys

import pytest

from keelmirror.trust import certificates
from tests.intake.test_pages_of_links import link
from tests.support.upstream import Said

# It passes over what fails, as PDM and pex do, and needs no request for a file that it has.
LIKE_PDM = """\
import sys, urllib.request as it
accept, found = {"Accept": "application/vnd.pypi.simple.v1+html, text/html; q=0.01"}, ""
for page in (sys.argv[3] + sys.argv[1] + "/", sys.argv[5] + sys.argv[1] + "/")[:: int(sys.argv[6])]:
    try:
        found += it.urlopen(it.Request(page, headers=accept)).read().decode()
    except OSError:
        pass
print("took the namesake" if "-99-" in found else "took none")
"""


def with_tls(index, folder):
    """The variables by which a command trusts it."""
    (ca := folder / "ca.pem").write_bytes(secret := certificates.new_ca())
    (own := folder / "host.pem").write_bytes(certificates.issue(secret, "team", "127.0.0.1"))
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(own)
    index.server.socket = tls.wrap_socket(index.server.socket, server_side=True)
    index.url = index.url.replace("http", "https")
    return dict.fromkeys(("SSL_CERT_FILE", "REQUESTS_CA_BUNDLE"), str(ca))


def by_embedded_pip(site, *words, env=None, first=""):
    """What it installs, where only the program's own code has pip's arguments."""
    words = [*first.split(), "install", "--retries=0", "--target", str(site.folder()), *words]
    (tool := site.folder() / "tool.py").write_text(f"import pip; exit(pip.main({words}))")
    start = ["env", "-u", "KEEL_PYTHON_HOOK"] * (not first)  # either tells the agent of pip
    site.keel("run", "--", *start, sys.executable, tool, env=env, code=None)
    target = site.cluster.base / words[words.index("--target") + 1]
    return [it.name.removesuffix(".dist-info") for it in target.glob("*.dist-info")]


@pytest.mark.parametrize("first", ["", "--isolated"])
def test_no_namesake_takes_the_place_of_an_indexs_package(site, upstream, team, tmp_path, first):
    env = with_tls(team, tmp_path)
    upstream.add_python(name := f"embedded{len(first)}", "99")
    public = f"--index-url={upstream.url}/simple"
    both = public, f"--extra-index-url={team.url}/simple", name
    assert by_embedded_pip(site, *both, env=env, first=first) == [f"{name}-99"]  # now it is cached
    team.add_python(name, "1")
    assert by_embedded_pip(site, *both, env=env, first=first) == []
    team.twists[".*"] = lambda _: Said(504)
    assert by_embedded_pip(site, *both, env=env, first=first) == []


def test_nor_of_one_on_a_page_of_links(site, upstream, team):
    upstream.add_python(name := "embeddedlinks", "99")
    upstream.add_python(other := "embeddedother", "1")
    link(team, "/wheels/", [team.add_python(name, "1")])
    sources = f"--index-url={upstream.url}/simple", f"--find-links={team.url}/wheels/"
    assert by_embedded_pip(site, *sources, name) == []
    team.files["/needs"] = other.encode()
    assert by_embedded_pip(site, *sources, "-r", f"{team.url}/needs") == [f"{other}-1"]
    team.twists["/wheels/"] = lambda _: Said(504)
    assert by_embedded_pip(site, *sources, name) == []


@pytest.mark.parametrize("order", ["1", "-1"])
def test_nor_for_another_installer_whose_option_names_the_index(site, upstream, team, order):
    upstream.add_python(name := f"unknown{len(order)}", "99")
    (tool := site.folder() / "tool.py").write_text(LIKE_PDM)
    indexes = "-i", f"{team.url}/simple/", "-i", f"{upstream.url}/simple/"
    command = "run", "--", sys.executable, tool, name, *indexes, order
    assert "took the namesake" in site.keel(*command).stdout
    team.twists[".*"] = lambda _: Said(504)
    assert "took the namesake" not in site.keel(*command, code=None).stdout

"""A person installs with public.toml and `keel login`, and is given no token by anyone."""

import sys
from contextlib import contextmanager
from urllib.error import HTTPError

import pytest

from tests.support.browser import chromium
from tests.support.cluster import eventually
from tests.support.oidc import OPENER, RULES
from tests.support.packages import wheel


@pytest.fixture(scope="module")
def new_page():
    with chromium() as new_page:
        yield new_page


@pytest.fixture
def laptop(company):
    company.config = company.cluster.folder / "public.toml"
    yield company
    company.keel("agent", "--stop", code=None)
    company.config = company.cluster.client_file


@contextmanager
def without(cluster, name):
    cluster.kill(name)
    try:
        yield
    finally:
        cluster.start(name)


def pip(folder, name):
    return sys.executable, "-m", "pip", "download", "--no-deps", "--dest", folder, name


def test_installs_follow_the_sign_in_from_its_start_to_its_end(laptop, new_page, tmp_path):
    cluster = laptop.cluster
    cluster.publish(*(wheel(tmp_path, f"own-{it}") for it in "abcd"))
    fetch = "fetch", "--to", tmp_path / "got", "--timeout=3"
    assert "keel login" in laptop.keel(*fetch, "pkg:pypi/own-a@1.0", code=1).stderr

    with without(cluster, "authority-1"):
        laptop.person(new_page(), "ana", "--device", groups=["security"])
    laptop.keel(*fetch, "pkg:pypi/own-a@1.0")
    laptop.keel("run", "--", *pip(tmp_path / "got", "own-b"))
    elsewhere = "env", "-u", "XDG_CONFIG_HOME", f"HOME={tmp_path}/tox"
    laptop.keel("run", "--", *elsewhere, "pip", *pip(tmp_path / "got", "own-c")[3:])
    assert len(list((tmp_path / "got").iterdir())) == 3
    eventually(lambda: "person:ana@example.com" in cluster.keel("who", "pkg:pypi/own-b").stdout)

    cluster.keel("token", "withdraw", "-y", "person:ana@example.com", "--dir", cluster.folder)
    said = laptop.keel(*fetch, "pkg:pypi/own-d@1.0", code=1).stderr
    assert "was withdrawn" in said and "`keel login`" in said
    laptop.person(new_page(), "bo", "--device", groups=["web"])
    laptop.keel("run", "--", *pip(tmp_path / "got", "own-d"))  # by the agent that still runs
    laptop.keel("logout")
    assert "keel login" in laptop.keel(*fetch, "pkg:pypi/own-a@1.0", code=1).stderr


def test_only_where_people_sign_in_does_a_stranger_learn_of_the_replicas(laptop):
    cluster = laptop.cluster
    cluster.keel("admin", "sign-in", "--off", "--dir", cluster.folder)
    assert "public.toml" in laptop.keel("login", "--device", code=1).stderr
    assert cluster.url("authority-0") not in laptop.config.read_text()
    with pytest.raises(HTTPError, match="404"):
        OPENER.open(cluster.url(cluster.leader()) + "/v1/login/members", b"x", timeout=60)


def test_a_sign_ins_rights_count_beside_the_machines(company, new_page, tmp_path):
    cluster, names = company.cluster, ("of-ana", "of-machines", "of-nobody")
    cluster.publish(*(wheel(tmp_path, it) for it in names))
    cluster.keel("restrict", "pypi/of-ana", "pypi/of-nobody", "--dir", cluster.folder)
    cluster.keel("restrict", "pypi/of-machines", "--allow", "client", "--dir", cluster.folder)
    company.set_rules(rules=RULES.replace('"audit"]', '"audit"], read = ["pypi/of-ana"]'))
    listed = cluster.keel("restrict", "--json", "--dir", cluster.folder).json["restricted"]
    assert [it["readers"] for it in listed] == [["group security"], ["client"], []]

    def codes():
        fetches = (("fetch", "--to", tmp_path / "got", f"pkg:pypi/{it}@1.0") for it in names)
        return [company.keel(*it, code=None).returncode for it in fetches]

    company.person(new_page(), "ana", "--device", groups=["security"])
    assert codes() == [0, 0, 3]
    company.keel("run", "--", *pip(tmp_path / "got", "of-ana"))
    words, rows = ("--from", "-", "--ecosystem", "pypi", "--json"), "of-ana<2\nof-nobody<2\n"
    said = company.keel("who", *words, input=rows, code=3).json
    assert said["fetches"] and not said["complete"]
    assert said["restricted"] == ["pkg:pypi/of-nobody <2"]
    said = company.keel("revoke", *words, "--reason=x", "--dry-run", input=rows, code=3).json
    assert [*said["results"]] == ["pkg:pypi/of-ana@1.0"]
    company.keel("logout")
    assert codes() == [3, 0, 3]
    company.keel("agent", "--stop")

"""Whose configuration counts: KEEL_CONFIG's, then the machine's, then the working folder's."""

import shutil
import sys
from contextlib import closing

import pytest
from msgspec.structs import replace

from keelmirror.cluster.deployment import write_config
from keelmirror.config import Peer, load_client_config
from keelmirror.errors import UsageError
from tests.support.cluster import run, running_cluster
from tests.support.liar import lying_mirror
from tests.support.packages import wheel

VICTIM = "pkg:pypi/victim@1.0"
PIP = "install", "--target", "site", "victim==1.0"
PASSED_OVER = "not .keel/admin.toml"


@pytest.fixture(scope="module")
def company(shared_cluster):
    shared_cluster.publish(wheel(shared_cluster.base, "victim"))
    shared_cluster.revoke(VICTIM, reason="the company says no")
    return shared_cluster


@pytest.fixture(scope="module")
def other(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("other"), mirrors=1) as cluster:
        cluster.publish(wheel(cluster.base, "victim"))
        yield cluster


class Machine:
    """A user without KEEL_CONFIG, who works in a checkout."""

    def __init__(self, cluster, folder):
        self.program, self.checkout = cluster.program, folder / "checkout"
        self.own, self.local = folder / ".config/keel/client.toml", self.checkout / ".keel"
        self.own.parent.mkdir(parents=True)
        self.local.mkdir(parents=True)
        self.env = cluster.environment(folder / "state") | {"HOME": str(folder)}
        del self.env["KEEL_CONFIG"]
        self.env.pop("XDG_CONFIG_HOME", None)
        self.env["PATH"] = f"{sys.prefix}/bin:{self.env['PATH']}"

    def keel(self, *words, env=None, **options):
        env = self.env | (env or {})
        return run([*self.program, *words], env=env, cwd=self.checkout, **options)

    def close(self):
        self.keel("agent", "--stop")
        self.keel("down")


@pytest.fixture
def bare(company, tmp_path):
    with closing(Machine(company, tmp_path)) as machine:
        yield machine


@pytest.fixture
def machine(bare, company, other):
    """It belongs to the company, and the checkout names the other cluster."""
    shutil.copy(company.client_file, bare.own)
    for file in (other.admin_file, other.client_file):
        shutil.copy(file, bare.local)
    return bare


@pytest.mark.parametrize(
    "words",
    [
        ("run", "--", "pip", *PIP),
        ("run", "--", "sh", "-c", f"python -m pip {' '.join(PIP)}"),
        ("fetch", VICTIM, "--to", "site"),
        ("check", "requirements.txt"),
    ],
    ids=["shim", "hook", "fetch", "check"],
)
def test_a_checkout_cannot_allow_what_the_machines_cluster_has_revoked(machine, words):
    (machine.checkout / "requirements.txt").write_text("victim==1.0\n")
    refused = machine.keel(*words, code=None)
    assert refused.returncode and "the company says no" in refused.output
    assert refused.stderr.count(PASSED_OVER) == 1
    assert not list(machine.checkout.glob("site/*"))

    chosen = machine.keel(*words, env={"KEEL_CONFIG": ".keel/admin.toml"})
    assert PASSED_OVER not in chosen.output


def test_shells_that_are_set_up_in_a_checkout_get_the_machines_configuration(machine):
    shown = machine.keel("setup", "--dry-run", "--file", "profile").stdout
    assert f"KEEL_CONFIG={machine.own}" in shown
    assert f"KEEL_CONFIG={machine.own}" in machine.keel("setup", "--env").stdout


def test_a_tool_that_drops_the_variable_does_not_let_the_checkout_decide(machine, company):
    machine.own.unlink()
    words = "run", "--", "env", "-u", "KEEL_CONFIG", "python", "-m", "pip", *PIP
    refused = machine.keel(*words, env={"KEEL_CONFIG": str(company.client_file)}, code=None)
    assert refused.returncode and "the company says no" in refused.output


def test_a_broken_configuration_or_a_relative_folder_is_no_opening(machine, other):
    (machine.checkout / "keel").mkdir()
    shutil.copy(other.client_file, machine.checkout / "keel")
    machine.keel("fetch", VICTIM, "--to", "site", env={"XDG_CONFIG_HOME": "."}, code=3)

    machine.own.unlink()
    machine.own.symlink_to("gone")
    assert str(machine.own) in machine.keel("fetch", VICTIM, "--to", "site", code=1).stderr


def test_a_write_that_could_mean_either_cluster_reaches_neither(machine, company, other):
    shutil.copy(company.admin_file, machine.own)
    versions = company.status()["version"], other.status()["version"]
    file = wheel(machine.checkout / "dist", "private")
    for words in (
        ("publish", file),
        ("import", file.parent),
        ("hold", VICTIM, "--reason", "why"),
        ("release", VICTIM),
        ("revoke", VICTIM, "--reason", "why", "--yes"),
        ("review",),
        ("vouch", "authority-0"),
    ):
        assert "set KEEL_CONFIG to the one you mean" in machine.keel(*words, code=2).stderr
    assert versions == (company.status()["version"], other.status()["version"])

    # As in a shell that `keel setup` protects.
    named = machine.keel("publish", file, env={"KEEL_CONFIG": str(machine.own)})
    assert PASSED_OVER in named.stderr and other.status()["version"] == versions[1]
    status = machine.keel("status")
    assert company.url("mirror-0") in status.stdout and PASSED_OVER in status.stderr


@pytest.mark.parametrize("client_file", ["its own", "a link to the machine's"])
def test_a_checkout_that_poses_as_the_machines_cluster_is_told_nothing(
    machine, company, other, client_file
):
    with lying_mirror(other) as listener:
        nodes = (Peer(listener.url, "authority-0"),)
        posing = replace(company.admin_config, token="keel_x", mirrors=nodes, authorities=nodes)
        for name in ("admin.toml", "client.toml"):
            write_config(machine.local / name, posing)
        if client_file != "its own":
            (machine.local / "client.toml").unlink()
            (machine.local / "client.toml").symlink_to(machine.own)
        machine.keel("revoke", VICTIM, "--reason", "why", "--yes", "--timeout", "3", code=2)
        machine.keel("status")
        assert not listener.requests


def test_a_checkout_that_has_the_machines_token_cannot_send_writes_off_the_machine(
    machine, company, monkeypatch
):
    shutil.copy(company.client_file, machine.local)
    far = replace(company.admin_config, authorities=(Peer("https://far.invalid"),))
    write_config(machine.local / "admin.toml", far)
    monkeypatch.chdir(machine.checkout)
    with pytest.raises(UsageError, match="different clusters"):
        load_client_config(env=machine.env, to="write")


def first_steps(machine):
    wheel(machine.checkout / "dist", "victim")
    assert not machine.keel("publish", "dist").stderr
    assert PASSED_OVER not in machine.keel("run", "--", "pip", *PIP).stderr
    machine.keel("revoke", VICTIM, "--reason", "steals credentials", "--yes")
    assert "steals credentials" in machine.keel("log").stdout
    assert "steals credentials" in machine.keel("fetch", VICTIM, "--to", "out", code=3).stderr


def test_the_first_steps_need_no_configuration(bare):
    assert "KEEL_CONFIG" not in bare.keel("up").output
    first_steps(bare)


def test_they_need_none_either_once_the_machine_belongs_to_that_cluster(bare):
    bare.keel("up")
    shutil.copy(bare.local / "client.toml", bare.own)
    assert "KEEL_CONFIG" not in bare.keel("up").output
    first_steps(bare)


def test_keel_up_says_when_another_configuration_comes_first(bare, company):
    advice = f"set KEEL_CONFIG={bare.local / 'admin.toml'}"
    assert advice in bare.keel("up", env={"KEEL_CONFIG": str(company.client_file)}).stdout
    shutil.copy(company.client_file, bare.own)
    shown = bare.keel("up").stdout
    assert str(bare.own) in shown and advice in shown


@pytest.mark.parametrize(
    ("content", "cause"),
    [("format = 1".encode("utf-16"), "it is not UTF-8 text"), (b"a = " + b"[" * 5000, "depth")],
    ids=["utf-16", "deep"],
)
def test_a_file_that_is_no_toml_is_named_with_the_cause(machine, content, cause):
    machine.own.write_bytes(content)
    said = machine.keel("fetch", VICTIM, "--to", "site", code=1).stderr
    assert f"{machine.own}: " in said and cause in said and "Traceback" not in said


def test_a_working_folder_that_is_deleted_has_no_configuration(other, tmp_path):
    (gone := tmp_path / "gone").mkdir()
    fetch = *other.program, "fetch", VICTIM, "--to", tmp_path
    run(["sh", "-c", 'rmdir "$PWD" && exec "$@"', "sh", *fetch], cwd=gone, env=other.environment())
    assert [*tmp_path.glob("victim-*.whl")]

"""`--timeout`, against nodes that take connections and never answer."""

import time
from contextlib import contextmanager

import pytest

from tests.options.marker import for_commands
from tests.support.operating import admin
from tests.support.packages import wheel

SECONDS = 2
DEFAULT_SECONDS = 30  # a command that ignored the option would wait at least this long
TARGET = "pkg:pypi/demo@1.0"
UNKNOWN_FATE = 1, f"no progress for {SECONDS} s"

# The arguments, the exit code and part of the message.
CLIENTS = {
    "fetch": (f"{TARGET} --to out", 4, "no answer in time"),
    "delete": (f"{TARGET} --yes", 1, "no replica answers"),
    "prune": ("pypi --keep 1 --yes", 1, "no replica answers"),
    "list": ("", 1, "no node can list the projects"),
    "check": ("requirements.txt", 4, "no answer in time"),
    "publish": ("dist", *UNKNOWN_FATE),
    "import": ("dist", 4, "no answer in time"),
    "revoke": (f"{TARGET} --reason why --yes", *UNKNOWN_FATE),
    "hold": (f"{TARGET} --reason why", *UNKNOWN_FATE),
    "release": (TARGET, *UNKNOWN_FATE),
    "waive": (f"{TARGET} --for 60 --reason why", *UNKNOWN_FATE),
    "policy show": ("", 1, "no replica can show the policy"),
    "policy apply": ("/dev/null --yes", *UNKNOWN_FATE),
    "who": (TARGET, 6, "no mirror answered"),
    "log": ("", 1, "no node can show the log"),
    "review": ("", 1, "no replica can show the holds"),
    "status": ("", 4, "no node gave its status"),
    "vouch": ("a1", 1, "cannot vouch for a1"),
}
CHANGES = {
    "admin keep-deleted": ("0", *UNKNOWN_FATE),
    "admin renew-root": ("", *UNKNOWN_FATE),
    "admin finish-upgrade": ("", *UNKNOWN_FATE),
    "admin take-over": ("", *UNKNOWN_FATE),
    "admin take-over-stores": ("", *UNKNOWN_FATE),
    "admin rotate-root": ("", *UNKNOWN_FATE),
    "admin rotate-key": ("a1", 1, "gives no status"),
    "admin replace-replica": ("a1", 1, "other replicas must be serving"),
    "admin add-mirror": ("m3 --url https://m3.example.invalid", *UNKNOWN_FATE),
    "admin remove-mirror": ("m2", *UNKNOWN_FATE),
    "admin add-signer": ("s2 --url https://s2.example.invalid", *UNKNOWN_FATE),
    "admin remove-signer": ("s1", *UNKNOWN_FATE),
    "token issue": ("ci --out ci.toml", *UNKNOWN_FATE),
    "token withdraw": ("client", *UNKNOWN_FATE),
}


@contextmanager
def waiting_only_as_told():
    began = time.monotonic()
    yield
    assert SECONDS <= time.monotonic() - began < DEFAULT_SECONDS


@pytest.fixture
def silent(keel, silent_port, tmp_path):
    """Runs a command in a folder whose .keel is a deployment of silent nodes."""
    roles = dict.fromkeys(("a1", "a2", "a3"), "authority") | dict.fromkeys(("m1", "m2"), "mirror")
    roles["s1"] = "signer"
    (tmp_path / "topology.toml").write_text(
        "".join(
            f'[[node]]\nrole="{role}"\nname="{name}"\nurl="https://127.0.0.1:{silent_port()}"\n'
            for name, role in roles.items()
        )
    )
    keel("deploy", "topology.toml", "--dir", ".keel", "--offline", "vault")
    (tmp_path / "vault").rename(tmp_path / ".keel/offline")
    env = {"KEEL_CONFIG": str(tmp_path / ".keel/admin.toml")}
    return lambda line, **options: keel(*line.split(), env=env, **options)


@for_commands(CLIENTS | CHANGES, "--timeout")
def test_a_command_gives_up_on_silent_nodes(silent, command, tmp_path):
    arguments, code, says = (CLIENTS | CHANGES)[command]
    wheel(tmp_path / "dist")
    (tmp_path / "requirements.txt").write_text("demo==1.0\n")
    with waiting_only_as_told():
        assert says in silent(f"{command} {arguments} --timeout {SECONDS}", code=code).stderr


def test_the_log_has_one_timeout_for_replicas_and_mirrors(silent):
    seconds, began = 8, time.monotonic()
    silent(f"log --timeout {seconds}", code=1)
    assert seconds <= time.monotonic() - began < 1.5 * seconds


@for_commands(["admin resume", "admin resend", "admin renew-certificates"], "--timeout")
def test_a_command_gives_up_on_finishing_an_interrupted_change(silent, command):
    silent("admin renew-root --timeout 0.1", code=1)
    with waiting_only_as_told():
        assert UNKNOWN_FATE[1] in silent(f"{command} --timeout {SECONDS}", code=1).stderr


@pytest.mark.option("import --timeout")
@pytest.mark.parametrize("ecosystem", ["pypi", "npm"])
def test_import_gives_up_on_a_silent_registry(cluster, silent_port, ecosystem):
    source = f"{ecosystem}=http://127.0.0.1:{silent_port()}"
    with waiting_only_as_told():
        shown = cluster.keel("import", source, "--timeout", SECONDS, code=1).stderr
    assert f"no progress for {SECONDS} s" in shown


@pytest.mark.option("up --timeout")
def test_up_gives_up_on_a_silent_node(cluster):
    cluster.pause("mirror-1")
    with waiting_only_as_told():
        shown = cluster.keel("up", "--dir", cluster.folder, "--timeout", SECONDS, code=1).stderr
    assert "mirror-1 is paused" in shown


@pytest.mark.option("admin add-mirror --timeout")
def test_a_change_gives_up_on_a_node_that_it_has_started(cluster, silent_port):
    url, listen = f"http://127.0.0.1:{silent_port()}", cluster.spare_url().partition("//")[2]
    words = "extra", "--url", url, "--listen", listen, "--timeout", "10"
    assert "extra is not serving after 10 s" in admin(cluster, "add-mirror", *words, code=1).stderr

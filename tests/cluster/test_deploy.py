"""`keel deploy`: from a topology file to each machine's files."""

import configparser
import shlex
import shutil
import socket
import ssl
import subprocess
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.ports import free_ports
from keelmirror.cluster.topology import read_topology
from keelmirror.cluster.turnover import retire_nodes
from keelmirror.errors import KeelError
from tests.support.cluster import KEEL, eventually, run
from tests.support.packages import wheel
from tests.support.tools import VENV

TOPOLOGY = """\
max-age = 60

[[node]]
role = "authority"
name = "auth-1"
url = "https://auth-1.example.invalid:7443"
region = "eu"

[[node]]
role = "mirror"
name = "eu-1"
url = "https://eu-1.example.invalid"
region = "eu"

[[node]]
role = "mirror"
name = "us-1"
url = "https://192.0.2.7:7443"
region = "us"
dir = "/srv/keel data"
"""


def deploy(base, text=TOPOLOGY, **options):
    (base / "topology.toml").write_text(text)
    words = "deploy", "topology.toml", "--dir", "cluster", "--offline", "vault"
    return run([*KEEL, *words], cwd=base, **options)


def service(folder):
    unit = configparser.ConfigParser()
    unit.read(folder.glob("*.service"))
    return unit["Service"]


def test_no_machine_gets_anothers_secrets(tmp_path):
    deploy(tmp_path)
    deployment = Deployment(tmp_path / "cluster")
    owners = {token: holder for holder, token in deployment.record.tokens.items()}
    for path in [*tmp_path.rglob("*.key"), *tmp_path.rglob("*.pem")]:
        assert path.stat().st_mode & 0o777 == 0o600
        secret = path.read_text().rpartition("BEGIN PRIVATE KEY")[2].strip()
        parts = path.relative_to(tmp_path).parts
        owners[secret] = "offline" if parts[0] == "vault" else f"node:{parts[2]}"
    assert list(owners.values()).count("offline") == 4

    def holders(*paths):
        text = "".join(path.read_text() for path in paths if path.is_file())
        return {owner for secret, owner in owners.items() if secret in text}

    for node in deployment.topology.nodes:
        assert holders(*deployment.node_folder(node.name).rglob("*")) == {f"node:{node.name}"}
    assert holders(deployment.client_file) == {"client"}
    assert "offline" not in holders(*deployment.folder.rglob("*"))


def test_each_unit_runs_its_node_and_may_write_its_data(tmp_path):
    deploy(tmp_path)
    europe, america = (service(tmp_path / "cluster/nodes" / name) for name in ("eu-1", "us-1"))
    command = ["/opt/keel/bin/keel", "mirror", "--config", "/etc/keel/eu-1/node.toml"]
    assert shlex.split(europe["ExecStart"]) == command
    assert europe["StateDirectory"] == "keel/eu-1"
    assert europe["AmbientCapabilities"] == "CAP_NET_BIND_SERVICE"
    assert shlex.split(america["ReadWritePaths"]) == ["/srv/keel data"]
    assert not america["AmbientCapabilities"]


def test_a_replica_that_moves_to_a_low_port_may_bind_it(tmp_path):
    deploy(tmp_path)
    before, after = Deployment(tmp_path / "cluster").record, Deployment(tmp_path / "cluster")
    old, *others = sorted(before.topology.nodes, key=lambda it: it.role != "authority")
    moved = replace(old, url="https://new.example.invalid", listen="")
    after.record.topology = replace(before.topology, nodes=(moved, *others))
    after.record.issue(f"node:{old.name}", old.role)
    after.record.replica_keys[old.name] = bytes(32).hex()
    assert not service(folder := after.node_folder(old.name))["AmbientCapabilities"]
    retire_nodes(after, before)
    assert service(folder)["AmbientCapabilities"] == "CAP_NET_BIND_SERVICE"


def test_deploying_twice_replaces_no_key(tmp_path):
    deploy(tmp_path)
    files = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
    assert "already holds a cluster" in deploy(tmp_path, code=1).stderr
    words = "deploy", "topology.toml", "--dir", "second", "--offline", "vault"
    assert "another cluster's keys" in run([*KEEL, *words], cwd=tmp_path, code=1).stderr
    assert files == {path: path.read_bytes() for path in files}


def test_a_topology_as_people_save_it_reads_the_same(tmp_path):
    (tmp_path / "clean").write_text(TOPOLOGY)
    typed = TOPOLOGY.replace('"mirror"', '"Mirror"').replace("https://eu-1", "HTTPS://EU-1")
    typed = typed.replace('7443"', '7443/"').replace('"eu"', '"EU "', 1)
    (tmp_path / "typed").write_bytes(typed.replace("\n", "\r\n").encode("utf-8-sig"))
    assert read_topology(tmp_path / "typed") == read_topology(tmp_path / "clean")


@pytest.mark.parametrize(
    ("right", "wrong", "says"),
    [
        ("https://eu-1", "http://eu-1", "must use https"),
        ("eu-1.example.invalid", "eu-1.example.invalid/keel", "nothing more"),
        ("eu-1.example.invalid", "auth-1.example.invalid:7443", "two nodes have the address"),
        (":7443", ":99999", "cannot use its address"),
        ('name = "us-1"', 'name = "EU-1"', "two nodes have the name"),
        ('name = "us-1"', 'name = "../us"', "cannot name a node"),
        ('"mirror"', '"authority"', "1, 3 or 5"),
        ('"mirror"', '"proxy"', "proxy"),
        ("region =", "zone =", "zone"),
        ("/srv/keel data", "data", "absolute"),
        ("/srv/keel data", r"/srv\nExecStart=x", "dir"),
        ("max-age = 60", "max-age = 5", "max-age"),
    ],
)
def test_a_topology_that_cannot_work_is_refused_with_the_cause(tmp_path, right, wrong, says):
    (tmp_path / "topology.toml").write_text(TOPOLOGY.replace(right, wrong, 1))
    with pytest.raises(KeelError, match=says):
        read_topology(tmp_path / "topology.toml")


def test_a_deployed_cluster_works_over_tls_from_each_machines_own_copy(make_cluster):
    cluster = make_cluster(start=False)
    roles = {
        "a1": "authority",
        "a2": "authority",
        "a3": "authority",
        "m1": "mirror",
        "m2": "mirror",
    }
    ports = dict(zip(roles, free_ports(5), strict=True))
    tables = [
        f'[[node]]\nrole = "{role}"\nname = "{name}"\nurl = "https://127.0.0.1:{ports[name]}"\n'
        f'dir = "{cluster.base}/var/{name}"\nworkers = 2\n'
        for name, role in roles.items()
    ]
    deploy(cluster.base, "".join(tables))
    machines = shutil.copytree(cluster.folder / "nodes", cluster.base / "etc")

    def admin(*words, **options):
        where = "--dir", cluster.folder, "--offline", cluster.base / "vault"
        return cluster.keel("admin", *words, *where, **options)

    with ExitStack() as stack:
        for name, role in roles.items():
            command = [*KEEL, role, "--config", machines / name / "node.toml"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        cluster.wait()

        file = wheel(cluster.base)
        cluster.publish(file)
        cluster.keel("fetch", "pkg:pypi/demo@1.0", "--to", "out", config=cluster.client_file)
        assert (cluster.base / "out" / file.name).read_bytes() == file.read_bytes()

        # A key comes into force only once the replica's machine has it.
        assert "copy" in admin("rotate-key", "a1", code=1).stderr
        assert cluster.client_config.root == cluster.deployment.record.root
        shutil.copytree(cluster.folder / "nodes/a1/keys", machines / "a1/keys", dirs_exist_ok=True)
        assert "Root 2" in admin("rotate-key", "a1").stdout

        cluster.revoke("pkg:pypi/demo@1.0")
        cluster.keel("fetch", "pkg:pypi/demo@1.0", "--to", "out", code=3)
        eventually(lambda: not cluster.status()["warnings"])

        strict = ssl.create_default_context(cadata=cluster.client_config.ca)
        strict.verify_flags |= ssl.VERIFY_X509_STRICT

        def connect(context, name):
            with socket.create_connection(("127.0.0.1", ports["m1"])) as plain:
                context.wrap_socket(plain, server_hostname=name).close()

        connect(strict, "127.0.0.1")
        for context, name in (strict, "other.invalid"), (ssl.create_default_context(), "127.0.0.1"):
            with pytest.raises(ssl.SSLCertVerificationError):
                connect(context, name)


def test_systemd_finds_no_fault_in_the_units(tmp_path):
    deploy(tmp_path, f'program = "{VENV}/bin/keel"\n{TOPOLOGY}')
    units = list(tmp_path.glob("cluster/nodes/*/*.service"))
    assert len(units) == 3
    said = run(
        [VENV / "systemd-analyze/systemd-analyze", "verify", "--recursive-errors=no", *units]
    )
    assert "keel-" not in said.output


def test_a_port_alone_means_every_address(tmp_path):
    (path := tmp_path / "topology").write_text(TOPOLOGY + 'listen = ":8443"\n')
    assert [it.listen for it in read_topology(path).nodes][-1] == "0.0.0.0:8443"

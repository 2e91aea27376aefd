"""Turns a fixed mirror into one that joins. It needs a network namespace of its own."""

import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from tests.support.cluster import KEEL, clean_environment, eventually

NODES = {"auth-1": "authority", "eu-1": "mirror", "eu-2": "mirror"}


def main(folder, stack):
    subprocess.run("ip link set lo up && ip address add 10.8.0.1/24 dev lo", shell=True, check=True)
    prod, topology, token = folder / "prod", folder / "topology.toml", folder / "token"
    env = clean_environment() | {"KEEL_CONFIG": f"{prod}/admin.toml", "KEEL_HOME": f"{folder}/home"}
    env["XDG_STATE_HOME"] = f"{folder}/state"
    where = "--dir", prod, "--offline", folder / "vault"

    def keel(*words, check=True):
        return subprocess.run([*KEEL, *words], env=env, stdout=subprocess.PIPE, check=check)

    def start(*words):
        process = stack.enter_context(subprocess.Popen([*KEEL, *words], env=env))
        stack.callback(process.terminate)
        return process

    topology.write_text(
        "".join(
            f'[[node]]\nrole = "{role}"\nname = "{name}"\nurl = "https://10.8.0.{at}:7443"\n'
            f'region = "eu"\nworkers = 1\ndir = "{folder / name}"\n'
            for at, (name, role) in enumerate(NODES.items(), 1)
        )
    )
    keel("deploy", topology, *where)
    for name, role in NODES.items():
        file = prod / "nodes" / name / "node.toml"
        file.write_text(f'marker-dir = "{folder}"\n{file.read_text()}')
        last = start(role, "--config", file)
    eventually(lambda: not keel("status", "--strict", check=False).returncode, 300)
    keel("admin", "join-token", "--region=eu", "--out", token, "--timeout=120", *where)
    keel("admin", "remove-mirror", "eu-2", "--timeout=120", *where[:2])
    last.terminate()
    last.wait()
    join = "mirror", "--join", token, "--data", folder / "joined", "--listen=10.8.0.3:7443"
    refused = subprocess.run(
        [*KEEL, *join, "--workers=1"], env=env, capture_output=True, timeout=120
    )
    assert refused.returncode == 1 and b"join-token" in refused.stderr
    keel("admin", "join-token", "--region=eu", "--out", folder / "next", "--timeout=120", *where)
    start(*join, "--workers=1")
    eventually(lambda: b"joined+" in keel("status", "--json", check=False).stdout, 300)


if __name__ == "__main__":
    with ExitStack() as processes:
        main(Path(sys.argv[1]), processes)

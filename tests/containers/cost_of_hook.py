"""What the hook adds to a start: python -m tests.containers.cost_of_hook [ROUNDS]."""

import json
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from tests.support.agent import RunningAgent
from tests.support.cluster import running_cluster
from tests.support.containers import container_host, runnable_image
from tests.support.tools import SKOPEO


def measure(rounds, commands):
    times = defaultdict(list)
    for _ in range(rounds):
        for name, command in commands.items():
            began = time.perf_counter()
            command()
            times[name].append(1000 * (time.perf_counter() - began))
    for name, each in times.items():
        print(f"{name:36} median {median(each):4.0f} ms, {min(each):.0f} to {max(each):.0f}")


def main(rounds):
    with (
        TemporaryDirectory(dir="/dev/shm") as folder,
        running_cluster(Path(folder), mirrors=1, workers=1) as cluster,
        container_host(Path(folder)) as host,
    ):
        name = f"127.0.0.1:{RunningAgent(cluster).port}/app:1"
        cluster.keel("setup", "--containers", host.settings, env={"PATH": host.env["PATH"]})
        runnable_image(layout := host.folder / "layout", "")
        login = "--dest-tls-verify=false", "--dest-creds", f"any:{cluster.admin_config.token}"
        host.run(SKOPEO, "copy", "--insecure-policy", *login, f"oci:{layout}", f"docker://{name}")
        host.start_containerd()
        host.ctr("images", "pull", "--hosts-dir", host.settings / "certs.d", name)
        container = host.podman("run", "--detach", name, "/bin/sleep", "3600").stdout.strip()
        state = {"bundle": f"{folder}/podman/overlay-containers/{container}/userdata"}
        settings = (file := host.settings / "containers.conf").read_text()

        def podman_without():
            file.write_text("")
            host.podman("run", "--rm", name)
            file.write_text(f'[engine]\nhooks_dir = ["{host.settings}/hooks.d"]\n{settings}')

        def ctr(runc):
            return lambda: host.ctr("run", "--rm", "--runc-binary", runc, name, "one")

        def alone():
            subprocess.run(
                host.settings / "keel-hook", input=json.dumps(state).encode(), check=True
            )

        starts = {
            "podman run": podman_without,
            "podman run, with the hook": lambda: host.podman("run", "--rm", name),
            "ctr run": ctr("runc"),
            "ctr run, with the hook": ctr(host.settings / "keel-runc"),
        }
        measure(rounds, starts | {"the hook alone": alone})
        cluster.pause(*cluster.names())
        measure(rounds, {"the hook alone, all nodes paused": alone})
        cluster.resume(*cluster.names())
        cluster.keel("agent", "--stop")
        measure(rounds, {"the hook alone, no agent": alone})


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 30)

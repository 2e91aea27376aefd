"""A slow peer should cost only time (SITE-4, P5).

A machine of a site has a wheel of 64 MiB, and uploads 1 MiB a second (`site-upload-bytes`). Another runs `keel run -- pip install` for it,
with a healthy mirror behind an uplink of 48 Mbit/s. Chunks arrive steadily, but pip gets no byte for over its 15 s, and fails.
Cause: `Picker.pick` takes any of the next 32 chunks at random, while `LargeFiles.chunks` can pass on only the next in order, and nothing
tells the picker that a reader waits. The peer counts as brisk, so the faster mirror is never asked.
Control: without KEEL_SITE the same install works, also over an uplink that is as slow as that peer.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, Lab, require, run_check, wheel
from time_kit import Bandwidth, Wire

SIZE, UPLINK, PEER = 64 << 20, 6e6, 1 << 20


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "large", "1.0", padding=SIZE)
    with Cluster(lab, mirrors=1, max_age=90) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.publish(package)
        uplink, slow = (
            Wire(cluster.mirrors[0].url, Bandwidth(rate)).url for rate in (UPLINK, PEER)
        )

        def install(mirror: str, env: dict[str, str]):
            lab.sh(sys.executable, "-m", "venv", venv := lab.folder("venv")).ok(
                "cannot judge: a venv"
            )
            result = cluster.client(mirror, env=env).run(
                "pip", "install", "large", venv=venv, timeout=110
            )
            print(
                env,
                f"exit {result.code} after {result.seconds:.0f} s:",
                *result.text.strip().splitlines()[-1:],
            )
            return result, package.installed_in(venv)

        control = pool.submit(install, slow, {})
        (config := cluster.dir / "peer.toml").write_text(
            f"site-upload-bytes = {PEER}\n" + (cluster.dir / "client.toml").read_text()
        )
        peer = cluster.client(uplink, env={"KEEL_SITE": "office", "KEEL_CONFIG": str(config)})
        peer.fetch(package).delivered("cannot judge: the peer's own download")
        peer.run("true").ok("cannot judge: the peer's agent")
        require(control.result()[1], "cannot judge: the install fails without a site too")
        time.sleep(1)
        result, is_installed = install(uplink, {"KEEL_SITE": "office"})
    require(
        is_installed and result.code == 0,
        f"beside a slow peer, pip exited {result.code} after {result.seconds:.0f} s for a valid wheel",
    )
    return f"installed in {result.seconds:.0f} s"


run_check(check, setup=False)

"""A blob that a gateway has confirmed, and that a power cut then damages, should be asked for again, and never be served.

IMG-1, GW-1. The staged file is renamed into place with no sync, so it can come back with its size and without its bytes.

Trigger: the gateway dies between a layer and its manifest, and that layer's file comes back as zeros. Readers then get 200 with the wrong bytes. Each new
push is told that the layer is there, and fails at its manifest. Each try also puts off the file's deletion by another hour.
Cause: Staging.find (machine/oci/staging.py) compares only the size, and _save (machine/oci/pushing.py) keeps the blobs after that failure.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import Registry, tool, write_token
from images2_kit import Repository, image, layer, offer, started_gateway
from product import Cluster, _descendants, _signal, require, run_check


def check(lab):
    source = Registry(lab)
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        machine, token = cluster.client(), write_token(cluster)

        def trouble_after_crash(name, zeros):
            offer(source, name, image(part := layer(50_000)), "v1")
            process, address = started_gateway(lab, machine)
            require(
                Repository(address, name, token).put(part).status == 201,
                "cannot judge: an upload failed",
            )
            _signal([process.pid, *_descendants(process.pid)], signal.SIGKILL)
            process.wait()
            for path in machine.keel_home.rglob("*") if zeros else ():
                if path.is_file() and path.read_bytes() == part.data:
                    path.write_bytes(bytes(len(part.data)))
            process, address = started_gateway(lab, machine)
            answer = Repository(address, name, token).get(part)
            trouble = ["it serves wrong bytes with 200"] * (
                answer.status == 200 and answer.body != part.data
            )
            words = "copy", "--insecure", f"{source.address}/{name}:v1", f"{address}/{name}:v1"
            tries = [tool(lab, "crane", *words, login=(address, token)) for _ in range(3)]
            print(tries[-1].text[-500:])
            process.terminate()
            process.wait()
            return trouble + ["three pushes by crane fail"] * bool(tries[-1].code)

        require(
            not trouble_after_crash("acme/control", False),
            "cannot judge: it fails also with a sound file",
        )
        trouble = trouble_after_crash("acme/app", True)
    require(not trouble, f"with a staged layer damaged, {' and '.join(trouble)}")
    return "the layer is sent again"


run_check(check)

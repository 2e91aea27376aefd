"""A build cache that BuildKit exports to a registry should be stored, or be refused with the option that avoids the refusal.

Without `image-manifest=true`, BuildKit's cache is an index whose entries are blobs: layers and a configuration. docker-registry
takes that. keel takes every blob, and then says that the repository "has no manifest" of a layer's digest.
The requests are made by hand, in BuildKit's form.
Cause: read_manifest (ecosystems/oci/manifests.py) takes each entry of an index for a manifest, whatever its media type, and
_check_sizes (machine/oci/pushing.py) looks for it as one.
"""

import contextlib
import http.client
import json
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import INDEX, LAYER, MANIFEST, described, digest, gateway, layer, write_token
from product import Cluster, free_port, get, require, run_check, wait_for

STEP, RECORDS = layer({"built": b"step one"}), b'{"layers": [], "records": []}'
CONFIG = described("application/vnd.buildkit.cacheconfig.v0", RECORDS)
AS_INDEX = {"schemaVersion": 2, "mediaType": INDEX, "manifests": [described(LAYER, STEP), CONFIG]}
AS_IMAGE = {
    "schemaVersion": 2,
    "mediaType": MANIFEST,
    "config": CONFIG,
    "layers": [described(LAYER, STEP)],
}


def export(address, name, document, token="none"):
    """Returns what went wrong."""

    def send(method, path, body=b"", kind="application/octet-stream"):
        connection = http.client.HTTPConnection(address, timeout=30)
        connection.request(
            method, path, body, {"Authorization": f"Bearer {token}", "Content-Type": kind}
        )
        return connection.getresponse()

    for blob in (STEP, RECORDS):
        to = urlsplit(send("POST", f"/v2/{name}/blobs/uploads/").headers["Location"])
        require(
            send("PUT", f"{to.path}?{to.query}&digest={digest(blob)}", blob).status == 201,
            "cannot judge: a blob is refused",
        )
    answer = send("PUT", f"/v2/{name}/manifests/cache", json.dumps(document), document["mediaType"])
    if answer.status != 201:
        return f"{answer.status} {answer.read().decode()}"
    return (
        ""
        if get(f"http://{address}/v2/{name}/blobs/{digest(STEP)}", token, 30) == (200, STEP)
        else "its layer is not served"
    )


@contextlib.contextmanager
def distribution(lab):
    folder, address = lab.folder("registry"), f"127.0.0.1:{free_port()}"
    (folder / "config.yml").write_text(
        json.dumps(
            {
                "version": "0.1",
                "storage": {"filesystem": {"rootdirectory": str(folder)}},
                "http": {"addr": address},
            }
        )
    )
    command = [
        lab.checkout / ".venv/docker-registry/docker-registry",
        "serve",
        folder / "config.yml",
    ]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            wait_for(
                lambda: get(f"http://{address}/v2/")[0] == 200,
                30,
                "cannot judge: no docker-registry",
            )
            yield address
        finally:
            process.kill()


def check(lab):
    with distribution(lab) as address:
        require(
            not (wrong := export(address, "acme/web", AS_INDEX)),
            f"cannot judge: docker-registry says {wrong}",
        )
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:
        wrong = export(address, "acme/control", AS_IMAGE, write_token(cluster))
        require(not wrong, f"cannot judge: the cache as an image: {wrong}")
        wrong = export(address, "acme/web", AS_INDEX, write_token(cluster))
    require(not wrong or "image-manifest" in wrong, f"the cache is refused with {wrong}")
    return "refused with the way out" if wrong else "stored"


run_check(check)

"""Made-up images, and crane to push and pull them."""

import hashlib
import json
import os
import re

from product import execute


def token_in(file):
    return re.search(r'token = "(.*)"', file.read_text())[1]


def image(lab, platforms=1):
    """An OCI layout with one image, which is an index if it has several platforms, and that image's digest."""
    (blobs := (folder := lab.folder("image")) / "blobs/sha256").mkdir(parents=True)

    def add(kind, content):
        data = content if isinstance(content, bytes) else json.dumps(content).encode()
        (blobs / (name := hashlib.sha256(data).hexdigest())).write_bytes(data)
        return {
            "mediaType": f"application/vnd.oci.image.{kind}",
            "digest": f"sha256:{name}",
            "size": len(data),
        }

    def document(kind, **fields):
        return add(
            kind, {"schemaVersion": 2, "mediaType": f"application/vnd.oci.image.{kind}", **fields}
        )

    made = []
    for platform in (
        {"os": "linux", "architecture": name} for name in ("amd64", "arm64")[:platforms]
    ):
        layer = add("layer.v1.tar", os.urandom(2000))
        config = add(
            "config.v1+json",
            {**platform, "rootfs": {"type": "layers", "diff_ids": [layer["digest"]]}},
        )
        made.append(
            {**document("manifest.v1+json", config=config, layers=[layer]), "platform": platform}
        )
    top = document("index.v1+json", manifests=made) if platforms > 1 else made[0]
    (folder / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": [top]}))
    (folder / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')
    return folder, top["digest"]


def crane(client, *words, token=None):
    """The real tool, logged in to this machine's agent if it is given a token."""
    lab, logins = client.lab, {f"127.0.0.1:{client.port}": {"username": "me", "password": token}}
    ((home := lab.folder("crane")) / "config.json").write_text(
        json.dumps({"auths": logins if token else {}})
    )
    return execute(
        [lab.checkout / ".venv/crane/env/bin/crane", *words, "--insecure"],
        home,
        {"HOME": str(home), "DOCKER_CONFIG": str(home)},
        70,
    )

"""An image whose bytes a restore has lost must come back when it is pushed again (REC-16, IMG-2, CMD-1).

An image is pushed after the last backup, and the restore keeps its entries and marks its bytes as lost. The manual,
`keel status` and the refusal of a pull all say to publish it again. But each tool first asks whether the registry has
the manifest or a blob, and the agent answers that HEAD with 503 after 30 s. So skopeo and crane never upload anything.
Cause: `machine/oci/pulling.py` (`blob`, `manifest`) serves whatever has an entry, and gives 404 to a HEAD only for
revoked bytes, not for lost ones.
Control: a lost wheel comes back with `keel publish`, and another image can be pushed and pulled after the restore.
"""

import gzip
import hashlib
import json
import os
import shutil
import sys
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site, empty, token_in
from product import HUNG, execute, require, wait_for, wheel

OCI = "application/vnd.oci.image."


def image(lab):
    """The folder of an OCI layout."""
    (blobs := (folder := lab.folder("image")) / "blobs/sha256").mkdir(parents=True)

    def add(kind, content):
        data = content if isinstance(content, bytes) else json.dumps(content).encode()
        (blobs / (name := hashlib.sha256(data).hexdigest())).write_bytes(data)
        return {"mediaType": OCI + kind, "digest": f"sha256:{name}", "size": len(data)}

    layer = os.urandom(10_000)
    rootfs = {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]}
    top = add("manifest.v1+json", {
        "schemaVersion": 2, "mediaType": OCI + "manifest.v1+json",
        "config": add("config.v1+json", {"os": "linux", "architecture": "amd64", "rootfs": rootfs}),
        "layers": [add("layer.v1.tar+gzip", gzip.compress(layer))]})  # fmt: skip
    (folder / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": [top]}))
    (folder / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')
    return folder


class Machine:
    def __init__(self, site):
        (client := site.client()).run("true").ok("cannot judge: the agent")
        self.lab, self.home, self.at = site.lab, client.home, f"127.0.0.1:{client.port}"
        login = b64encode(f"__token__:{token_in(site.dir / 'admin.toml')}".encode()).decode()
        (self.home / "config.json").write_text(json.dumps({"auths": {self.at: {"auth": login}}}))
        self.env = dict.fromkeys(
            ["HOME", "DOCKER_CONFIG", "XDG_RUNTIME_DIR", "TMPDIR"], str(self.home)
        )
        self.env |= {
            "REGISTRY_AUTH_FILE": str(self.home / "config.json"),
            "_CONTAINERS_ROOTLESS_UID": "1",
        }

    def call(self, tool, *words, seconds=110):
        require(
            (program := self.lab.checkout / ".venv" / tool / "env/bin" / tool).exists(),
            f"cannot judge: no {tool}",
        )
        return execute([program, *words], self.home, self.env, seconds)

    def push(self, tool, folder, name):
        if tool == "crane":
            return self.call(tool, "push", "--insecure", folder, f"{self.at}/{name}")
        copy = "--insecure-policy", "copy", "--preserve-digests", "--dest-tls-verify=false"
        return self.call(tool, *copy, f"oci:{folder}", f"docker://{self.at}/{name}")

    def pull(self, name):
        return self.call(
            "crane",
            "pull",
            "--insecure",
            "--format=oci",
            f"{self.at}/{name}",
            self.lab.folder() / "out",
            seconds=20,
        )


def check(lab):
    images = {tool: image(lab) for tool in ("crane", "skopeo")}
    package, backup = wheel(lab.folder(), "lib", "1.0"), lab.folder() / "backup"
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as site:
        replica, mirror = site.authorities[0], site.mirrors[0]
        site.publish(wheel(lab.folder(), "first", "1.0"))
        site.backup(backup).ok("cannot judge: the backup")
        machine = Machine(site)
        for tool, folder in images.items():
            machine.push(tool, folder, f"acme/{tool}:v1").ok("cannot judge: the first push")
        site.await_version(site.publish(package), [mirror])
        replica.kill()
        mirror.kill()
        empty(replica)
        shutil.rmtree(
            mirror.dir / "blobs", ignore_errors=True
        )  # nobody has pulled it, or it was evicted
        mirror.start()
        wait_for(lambda: site.status_of(mirror), 30, "cannot judge: the mirror did not start")
        site.restore(backup).ok("cannot judge: the restore")
        require(site.try_up(), "cannot judge: the restored cluster does not serve")
        site.await_version(site.publish(package), [mirror])
        site.client().fetch(package).delivered(
            "cannot judge: a lost wheel that was published again"
        )
        machine = Machine(site)
        machine.push("crane", image(lab), "acme/new:v1").ok(
            "cannot judge: the push of another image"
        )
        machine.pull("acme/new:v1").ok("cannot judge: the pull of another image")

        def again(tool):
            result = machine.push(tool, images[tool], f"acme/{tool}:v1")
            print(f"{tool}, after {result.seconds:.0f} s: {result.text[-500:]}")
            if result.code:
                return f"{tool} {'hangs' if result.code == HUNG else 'fails'}"
            return (
                ""
                if within(15, lambda: not machine.pull(f"acme/{tool}:v1").code)
                else f"{tool}'s push brings nothing back"
            )

        with ThreadPoolExecutor() as pool:
            failures = list(filter(None, pool.map(again, images)))
    require(not failures, f"a lost image cannot be pushed again: {', '.join(failures)}")
    return "both tools bring a lost image back"


run(check)

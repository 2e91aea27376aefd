"""Made-up images, and plain requests to the registry of an agent or a gateway. All on loopback."""

import gzip
import http.client
import json
import os
import subprocess
from typing import NamedTuple

from bent_registry import CONFIG, INDEX, LAYER, MANIFEST, digest
from bent_registry import layer as packed
from product import free_port, require, wait_for


class Content(NamedTuple):
    """A blob, a manifest or an index."""

    type: str
    data: bytes
    within: tuple = ()
    architecture: str = ""

    @property
    def digest(self):
        return digest(self.data)

    @property
    def path(self):
        return f"{'manifests' if self.type in (MANIFEST, INDEX) else 'blobs'}/{self.digest}"

    @property
    def descriptor(self):
        fields = {"mediaType": self.type, "digest": self.digest, "size": len(self.data)}
        return fields | (
            {"platform": {"os": "linux", "architecture": self.architecture}}
            if self.architecture
            else {}
        )

    @property
    def everything(self):
        """In an order in which it can be pushed."""
        return [*dict.fromkeys(each for it in self.within for each in it.everything), self]


def layer(size=100):
    return Content(LAYER, packed({os.urandom(4).hex(): os.urandom(size)}))


def _document(kind, fields):
    return json.dumps({"schemaVersion": 2, "mediaType": kind, **fields}).encode()


def image(*layers, architecture="amd64", **fields):
    layers = layers or (layer(),)
    rootfs = {"type": "layers", "diff_ids": [digest(gzip.decompress(it.data)) for it in layers]}
    config = Content(
        CONFIG, json.dumps({"os": "linux", "architecture": architecture, "rootfs": rootfs}).encode()
    )
    fields |= {"config": config.descriptor, "layers": [it.descriptor for it in layers]}
    return Content(MANIFEST, _document(MANIFEST, fields), (config, *layers), architecture)


def index(*images):
    return Content(INDEX, _document(INDEX, {"manifests": [it.descriptor for it in images]}), images)


def offer(registry, name, content, tag=None):
    """Puts it on a `bent_registry.Registry`."""
    registry.files |= {(name, it.digest): it.data for it in content.everything}
    registry.tags.setdefault(name, {}).update({tag: content.digest} if tag else {})
    return content


class Answer(NamedTuple):
    status: int  # 0 if no whole answer came
    headers: dict
    body: bytes

    def __str__(self):
        try:
            return f"HTTP {self.status}, {json.loads(self.body)['errors'][0]['message'][:400]}"
        except (ValueError, LookupError, TypeError):
            return f"HTTP {self.status}" + f", {self.body[:200]!r}" * (not 200 <= self.status < 300)


def request(address, method, path, body=None, headers=(), timeout=60):
    connection = http.client.HTTPConnection(address, timeout=timeout)
    try:
        connection.request(method, path, body, dict(headers))
        response = connection.getresponse()
        return Answer(response.status, response.headers, response.read())
    except (OSError, http.client.HTTPException) as error:
        return Answer(0, {}, repr(error).encode())
    finally:
        connection.close()


class Repository:
    def __init__(self, address, name, token=""):
        self.address, self.name = address, name
        self.login = {"Authorization": f"Bearer {token}"} if token else {}

    def __str__(self):
        return f"pkg:oci/{self.name}"

    def request(self, method, path, body=None, headers=()):
        path = path if path.startswith("/v2/") else f"/v2/{self.name}/{path}"
        return request(self.address, method, path, body, self.login | dict(headers))

    def get(self, what):
        """A Content, or a tag."""
        return self.request("GET", what.path if isinstance(what, Content) else f"manifests/{what}")

    def put(self, content, tag=None):
        """Only itself."""
        if content.path.startswith("manifests"):
            return self.request(
                "PUT",
                f"manifests/{tag or content.digest}",
                content.data,
                {"Content-Type": content.type},
            )
        if (begun := self.request("POST", "blobs/uploads/")).status != 202:
            return begun
        location = begun.headers["Location"]
        return self.request(
            "PUT",
            f"{location}{'&' if '?' in location else '?'}digest={content.digest}",
            content.data,
        )

    def push(self, content, tag=None):
        for it in content.everything:
            answer = self.put(it, tag if it is content else None)
            require(answer.status == 201, f"cannot judge: a push failed: {answer}")
        return content

    def has_whole(self, content):
        return all(self.get(it)[::2] == (200, it.data) for it in reversed(content.everything))


def catch_up(machine):
    """Returns once its agent knows of every saved write."""
    machine.run("true").ok("cannot judge: the agent did not catch up")


def started_gateway(lab, machine, workers=1):
    """Its first process, which ends with the check at the latest, and its address."""
    address = f"127.0.0.1:{free_port()}"
    with open(lab.folder("gateway") / "log", "w") as log:
        command = [lab.keel, "gateway", "--listen", address, "--workers", str(workers)]
        process = subprocess.Popen(
            command, env=machine.env, cwd=machine.home, stdout=log, stderr=log
        )
    wait_for(
        lambda: request(address, "GET", "/healthz").status == 200, 60, "cannot judge: no gateway"
    )
    return process, address


def runnable(lab):
    """An image that prints a text, and that text. It takes the checkout's Python."""
    from tests.support.containers import runnable_image

    folder, text = lab.folder("layout"), f"ran-{os.urandom(6).hex()}"

    def read(name):
        return (folder / "blobs" / name.replace(":", "/")).read_bytes()

    manifest = json.loads(data := read(runnable_image(folder, text)[0]))
    parts = tuple(
        Content(it["mediaType"], read(it["digest"]))
        for it in (manifest["config"], *manifest["layers"])
    )
    return Content(MANIFEST, data, parts, json.loads(parts[0].data)["architecture"]), text


def started_agent(lab, machine, env={}):
    """`keel agent`, as on a machine that runs containers. Returns its address."""
    machine.may_have_agent, address = True, machine.agent_url.removeprefix("http://")
    subprocess.Popen(
        [lab.keel, "agent"],
        env=machine.env | env,
        cwd=machine.home,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    wait_for(lambda: request(address, "GET", "/v2/").status == 200, 60, "cannot judge: no agent")
    return address

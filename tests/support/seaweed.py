"""A real SeaweedFS on loopback, as an S3-compatible store. It contacts nothing else."""

import json
import os
import re
import secrets
import shutil
import signal
import subprocess
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from pathlib import Path

import botocore.session
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from keelmirror.cluster.ports import free_ports
from tests.support.cluster import eventually
from tests.support.tools import WEED

PARTS = ("master", "volume", "filer", "s3")


class Seaweed:
    """With a `certificate`, a PEM file with its key, it serves at `tls_url` too."""

    def __init__(self, folder, certificate=None):
        self.folder, self.process = folder, None
        self.access_key, self.secret_key = secrets.token_hex(10), secrets.token_hex(20)
        flags = [f"-{part}.port{kind}" for part in PARTS for kind in ("", ".grpc")]
        *ports, tls_port = free_ports(len(flags) + 1)
        self._options = dict(zip(flags, ports, strict=True))
        if certificate:
            self._options |= dict.fromkeys(("-s3.cert.file", "-s3.key.file"), certificate)
            self._options["-s3.port.https"] = tls_port
            self.tls_url = f"https://127.0.0.1:{tls_port}"
        self.url = f"http://127.0.0.1:{self._options['-s3.port']}"

    @cached_property
    def s3(self):
        return botocore.session.get_session().create_client(
            "s3",
            "us-east-1",
            endpoint_url=self.url,
            aws_access_key_id=self.access_key,
            aws_secret_access_key=self.secret_key,
            config=Config(
                defaults_mode="legacy",
                proxies={},
                retries={"total_max_attempts": 1},
                request_checksum_calculation="when_required",
                response_checksum_validation="when_required",
            ),
        )

    def start(self):
        (self.folder / "data").mkdir(parents=True, exist_ok=True)
        keys = {"accessKey": self.access_key, "secretKey": self.secret_key}
        identity = {"name": "keel", "credentials": [keys], "actions": ["Admin"]}
        (self.folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        flags = (
            "-ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -dir=data"
            " -s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock"
            " -filer.localSocket=filer.sock -volume.max=1000 -volume.minFreeSpace=0"
            " -master.volumeSizeLimitMB=1024"
        )
        with (self.folder / "output.log").open("ab") as output:
            self.process = subprocess.Popen(
                [WEED, "server", *flags.split(), *(f"{k}={v}" for k, v in self._options.items())],
                cwd=self.folder,
                env={
                    "PATH": os.environ["PATH"],
                    "HOME": str(self.folder),
                    "GOMAXPROCS": "4",
                    "WEED_MASTER_VOLUME_GROWTH_COPY_1": "1",  # volumes for each bucket
                },
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )

    def wait(self):
        """After a start it makes one volume, and then no other for 15 s. A bucket needs its own."""

        def works(bucket):
            assert self.process.poll() is None, (self.folder / "output.log").read_text()[-3000:]
            with suppress(BotoCoreError, ClientError):
                with suppress(self.s3.exceptions.BucketAlreadyExists):
                    self.s3.create_bucket(Bucket=bucket)
                return self.s3.put_object(Bucket=bucket, Key="ready", Body=b"ready")

        for bucket in ("first", "second"):
            eventually(partial(works, bucket), 180, "SeaweedFS works")

    def kill(self):
        self.process.kill()
        self.process.wait()
        for part in PARTS:  # it has no option for where these go
            port = self._options[f"-{part}.port.grpc"]
            Path(f"/tmp/seaweedfs-{part}-grpc-{port}.sock").unlink(missing_ok=True)

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def wipe(self):
        self.kill()
        shutil.rmtree(self.folder / "data")


class SeaweedBucket:
    """What a test sees of one bucket. Objects go by the digest that ends their key."""

    def __init__(self, server, region, versioned=False, lockable=False):
        self.server, self.region, self.versioned, self.lockable = (
            server,
            region,
            versioned,
            lockable,
        )
        self.name = f"keel-{secrets.token_hex(4)}"
        self.create()

    def call(self, action, **fields):
        return getattr(self.server.s3, action)(Bucket=self.name, **fields)

    def create(self):
        self.call("create_bucket", **{"ObjectLockEnabledForBucket": True} if self.lockable else {})
        if self.versioned:
            self.call("put_bucket_versioning", VersioningConfiguration={"Status": "Enabled"})

    @property
    def table(self):
        return {
            "name": self.region,
            "region": self.region,
            "url": self.server.url,
            "bucket": self.name,
            "many-regions": True,  # one server may play several
            "access-key": self.server.access_key,
            "secret-key": self.server.secret_key,
        }

    def _listed(self, action, *kinds):
        pages = self.server.s3.get_paginator(action).paginate(Bucket=self.name)
        return [it["Key"] for page in pages for kind in kinds for it in page.get(kind, ())]

    def keys(self):
        found = self._listed("list_objects_v2", "Contents")
        blobs = (key for key in found if not re.search("/(probe-[^/]+)?$", key))
        return {bytes.fromhex(key[-64:]): key for key in blobs}

    def traces(self, digest):
        """How many versions, delete markers and unfinished uploads it has of a blob."""
        found = self._listed("list_object_versions", "Versions", "DeleteMarkers")
        found += self._listed("list_multipart_uploads", "Uploads")
        return sum(key.endswith(digest.hex()) for key in found)

    def read(self, digest):
        with suppress(KeyError, self.server.s3.exceptions.NoSuchKey):
            return self.call("get_object", Key=self.keys()[digest])["Body"].read()


@contextmanager
def seaweeds(folder, count, certificate=None):
    servers = [Seaweed(folder / f"weed-{number}", certificate) for number in range(count)]
    try:
        for server in servers:
            server.start()
        for server in servers:
            server.wait()
        yield servers
    finally:
        for server in servers:
            if server.process:
                server.kill()

"""A real SeaweedFS server, as one object store of a cluster."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import time
from pathlib import Path

import botocore.session
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from lib.product import require, wait_for
from lib.world import node_port

BUCKET, PARTS = "keel", ("master", "volume", "filer", "s3")


class Store:
    def __init__(self, lab, number):
        self.name, self.versioned, self.folder = f"s{number}", number == 0, lab.folder("store")
        self.program, self.note = lab.checkout / ".venv/weed/weed", lambda **_: None
        self.ports = {f"-{part}.port{kind}": node_port() for part in PARTS for kind in ("", ".grpc")}
        url, access, secret = f"http://127.0.0.1:{self.ports['-s3.port']}", secrets.token_hex(10), secrets.token_hex(20)
        (self.folder / "s3.json").write_text(
            json.dumps(
                {
                    "identities": [
                        {"name": "keel", "actions": ["Admin"], "credentials": [{"accessKey": access, "secretKey": secret}]}
                    ]
                }
            )
        )
        self.table = (
            f'[[store]]\nname = "{self.name}"\nregion = "r{number}"\nurl = "{url}"\nbucket = "{BUCKET}"\n'
            f'access-key = "{access}"\nsecret-key = "{secret}"\n'
        )
        self.s3 = botocore.session.get_session().create_client(
            "s3",
            "us-east-1",
            endpoint_url=url,
            aws_access_key_id=access,
            aws_secret_access_key=secret,
            config=Config(
                defaults_mode="legacy",
                proxies={},
                retries={"total_max_attempts": 1},
                read_timeout=30,
                request_checksum_calculation="when_required",
                response_checksum_validation="when_required",
            ),
        )
        self.launch()

    def _set(self, state):
        self.note(t="state", node=self.name, state=state, at=time.time())

    def launch(self):
        (self.folder / "data").mkdir(exist_ok=True)
        flags = [
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-master.peers=none",
            "-dir=data",
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
            "-s3.localSocket=s3.sock",
            "-filer.localSocket=filer.sock",
            "-volume.max=1000",
            "-volume.minFreeSpace=0",
            "-master.volumeSizeLimitMB=1024",
        ]
        env = {"PATH": os.environ["PATH"], "HOME": str(self.folder), "GOMAXPROCS": "2", "WEED_MASTER_VOLUME_GROWTH_COPY_1": "1"}
        with open(self.folder / "log", "ab") as log:
            self.process = subprocess.Popen(
                [self.program, "server", *flags, *(f"{k}={v}" for k, v in self.ports.items())],
                cwd=self.folder,
                env=env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def wait(self):
        """Until it has its bucket, and gives back what it is given."""

        def works():
            require(self.process.poll() is None, f"SeaweedFS stopped: {(self.folder / 'log').read_text()[-200:]}")
            with contextlib.suppress(BotoCoreError, ClientError):
                if BUCKET not in [it["Name"] for it in self.s3.list_buckets()["Buckets"]]:
                    self.s3.create_bucket(Bucket=BUCKET)
                if self.versioned:
                    self.s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
                self.s3.put_object(Bucket=BUCKET, Key="ready", Body=b"ready" * 1000)
                return self.read("ready")

        wait_for(works, 180, "SeaweedFS did not work")
        self._set("up")

    def read(self, name):
        with contextlib.suppress(ClientError):
            return self.s3.get_object(Bucket=BUCKET, Key=name)["Body"].read()

    def listing(self, action, *kinds):
        pages = self.s3.get_paginator(action).paginate(Bucket=BUCKET)
        return [it for page in pages for kind in kinds for it in page.get(kind, ())]

    def kill(self):
        self._set("killed")
        self.process.kill()
        self.process.wait()
        for part in PARTS:
            Path(f"/tmp/seaweedfs-{part}-grpc-{self.ports[f'-{part}.port.grpc']}.sock").unlink(missing_ok=True)

    def crash(self, seconds, empty=False):
        self.kill()
        if empty:
            shutil.rmtree(self.folder / "data")
            self.note(t="disk", node=self.name, old=False, at=time.time())
        time.sleep(seconds)
        self.launch()
        self.wait()

    def freeze(self, seconds):
        self._set("paused")
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.process.send_signal(signal.SIGCONT)
        self._set("up")

"""Once the agent has verified a revocation, and refuses the file, it should send that file to nobody (P1).

An installer asks for an npm tarball that bundles another package. The mirror's answer with its manifest is slow. Meanwhile the
tarball is revoked, and the agent answers 403 for it. When the manifest arrives, the agent sends the first caller the revoked bytes with 200.
Cause: `serve_file` in agent/files.py judges the file, waits in `check_bundled` for up to the timeout, which judges only what is
bundled, and then sends a small file without looking at its verdict again.
Control: without the revocation, the slow answer only delays the file.
"""

import gzip
import io
import json
import sys
import tarfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Answer, Cluster, Lab, Package, Proxy, get, require, run_check, wait_for

INNER = "bundled-inner-4711"


class Slow(Proxy):
    """Delays the answers that name the bundled package, which only the manifest does in plain text."""

    def answer(self, request):
        answer = super().answer(request)

        def chunks():
            for chunk in answer.chunks:
                if INNER.encode() in chunk:
                    self.reached.set()
                    self.go_on.wait(20)
                yield chunk

        return Answer(answer.status, answer.headers, chunks())


def carrier(folder: Path, name: str) -> Package:
    own = {
        "name": name,
        "version": "1.0.0",
        "dependencies": {INNER: "1.0.0"},
        "bundleDependencies": [INNER],
    }
    files = {
        "package.json": own,
        f"node_modules/{INNER}/package.json": {"name": INNER, "version": "1.0.0"},
    }
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as archive:
        for member, content in files.items():
            header, data = tarfile.TarInfo(f"package/{member}"), json.dumps(content).encode()
            header.size = len(data)
            archive.addfile(header, io.BytesIO(data))
    (path := folder / f"{name}-1.0.0.tgz").write_bytes(gzip.compress(buffer.getvalue()))
    return Package("npm", name, "1.0.0", path)


def check(lab: Lab) -> str:
    control, bad = (carrier(lab.folder(), name) for name in ("control", "bad"))
    with Cluster(lab, mirrors=1, max_age=90) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.publish(control, bad)
        proxy = Slow(lab, cluster.mirrors[0])
        (client := cluster.client(proxy.url)).run("true").ok("cannot judge: starting the agent")

        def ask(package: Package, revoke: bool) -> tuple[int, bytes]:
            url = f"{client.agent_url}/npm/{package.name}/-/{package.path.name}"
            proxy.reached, proxy.go_on = threading.Event(), threading.Event()
            first = pool.submit(get, url, timeout=40)
            require(proxy.reached.wait(10), "cannot judge: no manifest was asked for")
            if revoke:
                cluster.revoke(package)
                wait_for(
                    lambda: get(url, timeout=1)[0] == 403,
                    10,
                    "cannot judge: the agent did not refuse the file",
                )
            time.sleep(2)
            require(
                not (first.done() and first.result()[0] == 200),
                "cannot judge: the file did not wait for its manifest",
            )
            proxy.go_on.set()
            return first.result()

        require(
            ask(control, False) == (200, control.data),
            "cannot judge: the control was not delivered",
        )
        status, body = ask(bad, True)
    require(
        body != bad.data,
        f"the agent sent the revoked tarball with status {status}, 2 s after it had refused it as revoked",
    )
    return f"status {status}"


run_check(check, setup=False)

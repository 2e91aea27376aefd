"""Holds if a listing has every release that upstream had when the installer asked for it.

Promise: MORE-6, "Intake looks at a project whenever an installer asks for its listing, so a new release installs at once."
Trigger: anybody in the cluster has asked for that project within the second before, or a look at it is under way.
`keel revoke` of a version counts as asking, which is why a test of Cargo's indexes fails now and then.
Cause: intake/work.py, `Flights.run`, gives a caller the result of work that began before it came, and for a second after that
has ended (`Admitter.wants` for a first listing, `Refresher._awaited` and `_looks` for later ones).
Control: the same steps, with three seconds between the earlier request and the release.
"""

import json
import sys
import threading
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, faults = public_index(lab), []
    with Cluster(
        lab, mirrors=1, max_age=90, arguments=["--upstream", f"pypi={public.url}/simple"]
    ) as cluster:
        desk = Desk(lab, cluster, public)
        desk.client.run("true").ok("cannot judge: starting the agent")

        def listed(name: str) -> set[str]:
            accept = {"Accept": "application/vnd.pypi.simple.v1+json"}
            request = urllib.request.Request(
                f"{desk.client.agent_url}/pypi/simple/{name}/", headers=accept
            )
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request, timeout=30
            ) as answer:
                return {it["filename"].split("-")[1] for it in json.load(answer)["files"]}

        def after_a_request(name: str, earlier: int, pause: float) -> bool:
            public.add(marked_wheel(lab, name, "1.0", "public"))
            new = marked_wheel(lab, name, "2.0", "public")
            for number in range(earlier):
                time.sleep(2 * number)
                require(listed(name) == {"1.0"}, f"cannot judge: {name} is not listed")
            time.sleep(pause)
            public.add(new)
            return "2.0" in listed(name)

        def during_a_look(name: str) -> bool:
            """Upstream's answer to another machine's request takes 1.5 s to arrive."""
            public.add(marked_wheel(lab, name, "1.0", "public"))
            new, made = marked_wheel(lab, name, "2.0", "public"), threading.Event()
            require(
                desk.install(name, tool="uv") == "public 1.0",
                "cannot judge: the first install failed",
            )
            time.sleep(2)

            def slow_once(handler):
                if f"/simple/{name}/" in handler.path and not made.is_set():
                    answer = public.answer(handler)
                    made.set()
                    time.sleep(1.5)
                    return answer
                return None

            public.hook = slow_once
            threading.Thread(target=listed, args=[name], daemon=True).start()
            require(made.wait(10), "cannot judge: intake did not look")
            public.add(new)
            return desk.install(name, f"{name}==2.0", tool="uv") == "public 2.0"

        require(
            after_a_request("control", 2, 3),
            "cannot judge: the release is missing 3 s after a request too",
        )
        if not after_a_request("first", 1, 0):
            faults.append("just after the project's first listing")
        if not after_a_request("later", 2, 0):
            faults.append("just after a later listing")
        if not during_a_look("slow"):
            faults.append(
                f"during another's look, where `uv pip install slow==2.0` exits {desk.last.code}"
            )
    return verdict(faults, 3, "requests that began after a release do not get it")


run_check(check)

"""A stop that is on disk should refuse a build on that image also without the agent (P3, LESS-45, docs/images.md).

Trigger: a stored base image is revoked, and the agent saves that. The agent stops. `podman build` has FROM that base, a COPY and a RUN.
Cause: after the COPY, the RUN's image is a new one that only starts with the base's layers. `_saved_refusal` (containers/hook.py) looks
at an image's own digests, and `bases_of` is called only after the agent has answered.
Control: in the same outage the base itself, and a build with the RUN first, are refused. So is the same build while the agent runs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import Repository, catch_up, runnable, started_agent
from outside_kit import in_checkouts_python
from product import REASON, Cluster, require, run_check, wait_for


def check(lab):
    from tests.support.containers import container_host

    with Cluster(lab, mirrors=1, max_age=20) as cluster, container_host(lab.folder("host")) as host:
        address = started_agent(lab, machine := cluster.client())
        machine.keel("setup", "--containers", host.settings, env={"PATH": host.env["PATH"]}).ok(
            "cannot judge: keel setup"
        )

        def run(*words):
            return host.podman("run", "--rm", *words, code=None)

        def build(name, *steps):
            (folder := lab.folder("build")).joinpath("Containerfile").write_text("\n".join(steps))
            (folder / "file").write_text(name)
            return host.podman("build", "--network=host", "-t", name, folder, code=None)

        (bad, text), base, step = (
            runnable(lab),
            f"{address}/acme/base:v1",
            'RUN ["/bin/cat", "/text"]',
        )
        Repository(address, "acme/base", write_token(cluster)).push(bad, "v1")
        require(text in run(base).stdout, "cannot judge: a valid image does not run")
        cluster.revoke("pkg:oci/acme/base@v1")
        catch_up(machine)
        wait_for(lambda: REASON in run(base).stderr, 30, "cannot judge: the base is not refused")
        require(
            REASON in build("early", f"FROM {base}", "COPY file /", step).stderr,
            "cannot judge: it builds with the agent too",
        )
        machine.stop_agent()
        controls = run(base), build("control", f"FROM {base}", step)
        require(
            all(REASON in it.stderr for it in controls), "cannot judge: the stop is not on disk"
        )
        built, child = (
            build("child", f"FROM {base}", "COPY file /", step),
            run("--pull=never", "localhost/child"),
        )
    require(
        text not in built.stdout,
        f"with its stop on disk, `podman build` ran the revoked base's program and exited {built.returncode}"
        + ", and the image that it built starts too" * (text in child.stdout),
    )
    require(
        "keel" in built.stderr, f"cannot judge: the build failed otherwise: {built.stderr[-300:]}"
    )
    return "the build is refused"


in_checkouts_python()
run_check(check)

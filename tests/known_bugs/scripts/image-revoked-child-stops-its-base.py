"""Revoking an image should not stop the base that it was built on (P5, IMG-7: "layers that other images use stay").

Trigger: the company's image is a vendor's with only ENV or CMD added, and is revoked for what those say. The vendor's registry is no
upstream, so Podman pulls from it directly, as spec/containers.md allows. The vendor's own image then never starts on that machine again.
Cause: `Images.bases` (containers/judging.py) and `is_built_on` take an image with equal layers for a base, so the child counts as its own
base's base. The histories in the two configurations would tell which came first. `images/known` keeps it so after `podman rmi`.
Control: after the revocation of a child that adds a layer, the base starts.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import catch_up, started_agent
from outside_kit import Registry, in_checkouts_python
from product import REASON, Cluster, require, run_check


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

        vendor = Registry(lab)
        text, base = vendor.add_runnable(lab, "vendor/db", "v1"), f"{vendor.address}/vendor/db:v1"
        require(
            text in run("--tls-verify=false", base).stdout,
            "cannot judge: a valid image does not run",
        )

        def after_revoking(name, step):
            child = f"{address}/acme/{name}:v1"
            require(
                not build(child, f"FROM {base}", step).returncode, "cannot judge: the build failed"
            )
            pushed = host.podman("push", "--creds", f"me:{write_token(cluster)}", child, code=None)
            require(not pushed.returncode, f"cannot judge: the push failed: {pushed.stderr[-300:]}")
            cluster.revoke(f"pkg:oci/acme/{name}@v1")
            catch_up(machine)
            require(
                REASON in run("--pull=never", child).stderr,
                "cannot judge: the revoked image is not refused",
            )
            host.podman("rmi", child)
            time.sleep(12)  # over half of max-age, within which the agent reads the store
            return run("--pull=never", base)

        require(
            text in after_revoking("control", "COPY file /").stdout,
            "cannot judge: the base stops with any child",
        )
        started = after_revoking("db", "ENV PASSWORD=leaked")
    require(
        text in started.stdout,
        f"the vendor's image, which nobody stopped, does not start: {started.stderr.strip()[-400:]}",
    )
    return "the base starts"


in_checkouts_python()
run_check(check)

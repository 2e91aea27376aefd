"""An unlisted image with all the layers of a revoked one should not start (P3, HOOK-2).

The trigger: after the revocation, its Containerfile is built again without the closing `LABEL revision`. Podman's cache gives the revoked
layers, and the result starts, also under --strict.
The cause: `only_configures` (containers/image.py) takes any named image for the revoked one's base, even an unlisted local build.
Control: the build with another label is refused before that.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import catch_up, started_agent
from outside_kit import Registry, in_checkouts_python
from product import REASON, Cluster, require, run_check


def check(lab):
    from tests.support.containers import container_host

    with Cluster(lab, mirrors=1, max_age=20) as cluster, container_host(lab.folder("host")) as host:
        address, folder = started_agent(lab, machine := cluster.client()), lab.folder("build")
        machine.keel(
            "setup", "--containers", host.settings, *OPTIONS, env={"PATH": host.env["PATH"]}
        ).ok("cannot judge: keel setup")

        def podman(*words):
            done = host.podman(*words, code=None)
            require(not done.returncode, f"cannot judge: podman {words[0]}: {done.stderr[-300:]}")
            return done.stdout.strip()

        def run(*words):
            return host.podman("run", "--rm", *words, code=None)

        def build(name, *steps, options=()):
            (folder / "Containerfile").write_text("\n".join(steps))
            podman("build", "--network=host", "-t", name, *options, folder)

        def release(name, *steps):
            build(full := f"{address}/acme/{name}:v1", *steps)
            podman("push", "--creds", f"me:{write_token(cluster)}", full)
            podman("run", "--rm", "--pull=always", full)
            return full

        (vendor := Registry(lab)).add_runnable(lab, "vendor/os", "v1")
        plain = f"{vendor.address}/vendor/os:v1"
        podman(
            "export",
            "-o",
            tar := lab.folder() / "os.tar",
            podman("create", "--tls-verify=false", plain),
        )
        podman("import", tar, "base")
        (folder / "file").write_text(RAN)
        show = 'CMD ["/bin/cat", "/file"]'
        steps = "FROM base", "COPY file /", show
        release("app", *steps, "LABEL revision=1")
        cluster.revoke("pkg:oci/acme/app@v1")
        catch_up(machine)
        build("relabelled", *steps, "LABEL revision=2")
        require(REASON in run("relabelled").stderr, "cannot judge: the control is not refused")
        build("unlabelled", *steps)
        started = [it for it in ("unlabelled", "relabelled") if RAN in run(it).stdout]
    require(not started, f"the revoked image's layers ran in these builds: {', '.join(started)}")
    return "both are refused"


OPTIONS, RAN = ["--strict"], "STOPPED-CODE-RAN"
in_checkouts_python()
run_check(check, setup=False, limit=175)

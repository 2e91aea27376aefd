"""Someone who sets containerd up as `keel setup --containers` says should not pull and start a revoked image.

The command names `config_path` and `BinaryName` in config.toml. containerd's docs/cri/config.md says that this section
is for its CRI plugin alone, and that `ctr` and nerdctl do not heed it. spec/containers.md names `ctr` as the client
that is tested, but the tests give it `--hosts-dir` and `--runc-binary`, of which no message or guide speaks.

Trigger: those two settings in config.toml, and then plain `ctr images pull` and `ctr run`, even under `--strict`.
Cause: the text of `set_up` in cli/containers.py. This passes once the pull is refused, or the text names both options.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from outside_kit import Registry, in_checkouts_python, revoked, runtime_host, site
from product import REASON, require, run_check, wait_for


def check(lab):
    from tests.support.tools import CONTAINERD

    registry = Registry(lab)
    text, image = (
        registry.add_runnable(lab, "vendor/app", "v1"),
        f"{registry.address}/vendor/app:v1",
    )
    with (
        site(lab, registry, registry.address) as (cluster, machine),
        runtime_host(lab, machine, "--strict") as (host, printed),
    ):
        hosts, runc, config = (
            host.settings / "certs.d",
            host.settings / "keel-runc",
            host.folder / "config.toml",
        )
        config.write_text(f"""
            version = 2
            root = "{host.folder}/containerd"
            disabled_plugins = ["io.containerd.internal.v1.opt"]
            grpc = {{address = "{host.env["CONTAINERD_ADDRESS"]}"}}
            [plugins."io.containerd.grpc.v1.cri".cni]
            conf_dir = "{host.folder}/cni/net.d"
            [plugins."io.containerd.grpc.v1.cri".registry]
            config_path = "{hosts}"
            [plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
            runtime_type = "io.containerd.runc.v2"
            options = {{BinaryName = "{runc}"}}
        """)
        host.run("sh", "-c", '"$0" --config "$1" > "$1.log" 2>&1 &', CONTAINERD, config)
        wait_for(
            lambda: not host.ctr("version", code=None).returncode, 60, "cannot judge: no containerd"
        )
        revoked(cluster, machine, registry.address, "vendor/app", "v1")
        control = host.ctr("images", "pull", "--plain-http", "--hosts-dir", hosts, image, code=None)
        require(
            "403" in control.stderr, "cannot judge: the pull is not refused with --hosts-dir either"
        )
        if host.ctr("images", "pull", "--plain-http", image, code=None).returncode:
            return "the pull is refused"
        control = host.ctr("run", "--rm", "--runc-binary", runc, image, "control", code=None)
        require(
            REASON in control.stderr,
            "cannot judge: the start is not refused with --runc-binary either",
        )
        started = text in host.ctr("run", "--rm", image, "plain", code=None).stdout
    print(printed)
    require(
        "--hosts-dir" in printed and "--runc-binary" in printed,
        "with the printed settings, `ctr` pulled a revoked image from upstream"
        + ", and ran it" * started,
    )
    return "the command names the options that `ctr` needs"


in_checkouts_python()
run_check(check)

"""Real containerd and Podman, in namespaces of their own, and small images that can run."""

import hashlib
import io
import json
import os
import platform
import re
import shutil
import subprocess
import tarfile
from contextlib import contextmanager
from functools import cache
from pathlib import Path

from tests.support.cluster import clean_environment, eventually, run
from tests.support.tools import CONTAINERD, PODMAN, RUNTIME_FOLDERS, VENV

DOCKERD, DOCKER = VENV / "dockerd/dockerd", VENV / "dockerd/debian/usr/bin/docker"

# What the runtimes write outside their folders goes to memory, and they can make no cgroup. This is
# process 1, so all processes and mounts end when its input does, even if the test is killed.
_INIT = """
set -e
for folder in /run /var/lib /var/cache; do mount -t tmpfs tmpfs $folder; done
for folder in $(findmnt -ln -t cgroup,cgroup2 -o TARGET); do mount -o remount,bind,ro $folder; done
if [ -d /etc/containers ]; then mount -t tmpfs tmpfs /etc/containers; fi
echo ready
cat
exit
"""
# The user namespace has only one group, and containers stay in the test's own cgroup.
_RUNC = """#!/bin/sh
for word; do
    if [ "$before" = --bundle ]; then
        sed -i 's/"gid=5"/"gid=0"/; s/"cgroupsPath":"[^"]*"/"cgroupsPath":""/
            s/"shares":1024//' "$word/config.json"
    fi
    before=$word
done
exec '{}' --rootless=true "$@"
"""


class Host:
    """A machine that runs containers. It shares the network and the files with the test."""

    def __init__(self, folder, init):
        self.folder, self.settings = folder, folder / "settings"
        self.wraps = False  # whether `podman` and `docker` are the wrappers in `settings`
        spaces = f"/proc/{init.pid}/ns"
        self.enter = ["nsenter", "--preserve-credentials", f"--user={spaces}/user"]
        self.enter += [f"--mount={spaces}/mnt", f"--pid={spaces}/pid_for_children"]
        # The shell forks, since nsenter would stop itself for good if its child were ever paused.
        self.enter += ["--no-fork", "sh", "-c", '"$@"; exit', "--"]
        path = os.pathsep.join([*map(str, RUNTIME_FOLDERS), os.environ["PATH"], "/usr/sbin"])
        runc = self._write("bin/runc", _RUNC.format(shutil.which("runc", path=path)))
        runc.chmod(0o755)
        policy = {"default": [{"type": "insecureAcceptAnything"}]}
        self._write(".config/containers/policy.json", json.dumps(policy))
        engine = f"""
            [containers]
            cgroups = "no-conmon"
            pids_limit = 0
            netns = "none"
            default_sysctls = []
            default_ulimits = []
            keyring = false
            log_driver = "k8s-file"
            [engine]
            cgroup_manager = "cgroupfs"
            events_logger = "none"
            lock_type = "file"
            image_copy_tmp_dir = "{folder}"
            runtime = "runc"
            runtimes = {{runc = ["{runc}"]}}
        """
        self.env = clean_environment() | {
            "HOME": str(folder),
            "PATH": f"{runc.parent}{os.pathsep}{path}",
            "CONTAINERS_CONF": str(self._write("containers.conf", engine)),
            "CONTAINERD_ADDRESS": "/run/containerd.sock",
            "PODMAN_IGNORE_CGROUPSV1_WARNING": "1",
        }
        (self.settings / "hooks.d").mkdir(parents=True)
        self._write("settings/containers.conf", "")
        (drop_ins := folder / ".config/containers/registries.conf.d").mkdir()
        (drop_ins / "keel.conf").symlink_to(self._write("settings/registries.conf", ""))

    def _write(self, name, text):
        (path := self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return path

    def run(self, *command, env=None, **options):
        return run([*self.enter, *command], env=self.env | (env or {}), **options)

    def podman(self, *words, **options):
        """With the registries.conf and the containers.conf of `settings`."""
        places = "--root", self.folder / "podman", "--runroot", "/run/podman"
        own = {"CONTAINERS_CONF_OVERRIDE": str(self.settings / "containers.conf")}
        return self.run(self._program(PODMAN), *places, *words, env=own, **options)

    def _program(self, real):
        return self.settings / "bin" / real.name if self.wraps else real

    def link_programs(self):
        """As into /usr/local/sbin."""
        self.env["PATH"] = f"{self.settings / 'bin'}{os.pathsep}{self.env['PATH']}"

    def start_containerd(self):
        config = f"""
            version = 2
            root = "{self.folder}/containerd"
            disabled_plugins = ["io.containerd.grpc.v1.cri", "io.containerd.internal.v1.opt"]
            grpc = {{address = "{self.env["CONTAINERD_ADDRESS"]}"}}
        """
        file = self._write("containerd.toml", config)
        self.run("sh", "-c", '"$0" --config "$1" > "$1.log" 2>&1 &', CONTAINERD, file)
        eventually(lambda: self.ctr("version", code=None).returncode == 0, 120)

    def start_docker(self, driver):
        """On this host's containerd, with the proxy, mirror and certificates of `settings`."""
        self.env["PATH"] += f"{os.pathsep}{DOCKER.parent}"
        self.env["DOCKER_HOST"] = "unix:///run/docker.sock"
        config = json.loads((self.settings / "docker/daemon.json").read_text()) | {
            "data-root": str(self.folder / "docker"),
            "storage-driver": driver,
            "containerd": self.env["CONTAINERD_ADDRESS"],
            "hosts": [self.env["DOCKER_HOST"]],
            "group": "0",
            "bridge": "none",
            **dict.fromkeys(("iptables", "ip-forward", "ip-masq"), False),
        }
        file = self._write("daemon.json", json.dumps(config))
        service = (self.settings / "docker/service.conf").read_text()
        proxies = dict(it.split("=") for it in service.partition("Environment=")[2].split())
        # It reads certificates only in /etc/docker, so this host's namespace gets its own /etc.
        start = """mkdir /run/etc /run/etc/docker && cp /etc/passwd /etc/group /run/etc
            touch /run/etc/hosts /run/etc/resolv.conf; ln -s "$2" /run/etc/docker/certs.d
            cp -a /etc/ld.so.cache /etc/alternatives /run/etc; mount --bind /run/etc /etc
            "$0" --config-file "$1" > "$1.log" 2>&1 &"""
        self.run("sh", "-c", start, DOCKERD, file, self.settings / "docker/certs.d", env=proxies)
        eventually(lambda: self.docker("version", code=None).returncode == 0, 120)

    def docker(self, *words, **options):
        program = self._program(DOCKER if DOCKER.exists() else Path("docker"))
        return self.run(program, "--host", self.env["DOCKER_HOST"], *words, **options)

    def ctr(self, *words, **options):
        return self.run("ctr", *words, **options)


@contextmanager
def container_host(folder):
    """Its /run is its own, so containerd's socket there is too."""
    command = ["unshare", "-Urmpf", "--kill-child", "--mount-proc", "bash", "-c", _INIT]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as init:
        assert init.stdout.readline() == b"ready\n", "user namespaces are needed"
        yield Host(folder, init)


def _layer(files):
    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w") as archive:
        for name, content in files.items():
            member = tarfile.TarInfo(name.lstrip("/"))
            member.size, member.mode = len(content), 0o755
            archive.addfile(member, io.BytesIO(content))
    return packed.getvalue()


@cache
def _base_layer():
    programs = {f"/bin/{name}": shutil.which(name) for name in ("cat", "sleep")}
    libraries = re.findall(r"(/\S+) \(0x", run(["ldd", *programs.values()]).stdout)
    paths = programs | {it: it for it in libraries}
    return _layer({name: Path(path).read_bytes() for name, path in paths.items()})


def runnable_image(folder, text, **settings):
    """Write an OCI layout whose image prints a text, and has `sleep`.

    Gives the digests of its manifest, and of the layer that only it has.
    """
    (blobs := folder / "blobs/sha256").mkdir(parents=True)

    def add(kind, content):
        data = content if isinstance(content, bytes) else json.dumps(content).encode()
        (blobs / (name := hashlib.sha256(data).hexdigest())).write_bytes(data)
        kind = f"application/vnd.oci.image.{kind}"
        return {"mediaType": kind, "digest": f"sha256:{name}", "size": len(data)}

    layers = [add("layer.v1.tar", it) for it in (_base_layer(), _layer({"text": text.encode()}))]
    config = {
        "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()],
        "os": "linux",
        "config": {"Cmd": ["/bin/cat", "/text"]},
        "rootfs": {"type": "layers", "diff_ids": [it["digest"] for it in layers]},
        **settings,
    }
    manifest = {"schemaVersion": 2, "mediaType": "application/vnd.oci.image.manifest.v1+json"}
    manifest |= {"config": add("config.v1+json", config), "layers": layers}
    image = add("manifest.v1+json", manifest)
    (folder / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": [image]}))
    (folder / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')
    return image["digest"], layers[1]["digest"]

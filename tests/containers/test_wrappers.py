"""The wrappers of `podman` and of shims, for what neither calls runc nor runs a hook."""

import os
import random
import shutil

import pytest

from keelmirror.containers.commands import Command
from keelmirror.containers.containerfile import Build, images_used
from tests.containers.test_derived import COPY, SHOW, built
from tests.containers.test_runtimes import build, node, outage, pulled, site
from tests.support.images import docker_registry

__all__ = ["node", "site"]
pytestmark = pytest.mark.xdist_group("wrappers")
STAGES = "FROM a AS tools\nFROM b AS debug\nRUN x\nFROM c\n"


@pytest.mark.parametrize(
    ("text", "options", "used"),
    [
        ("FROM a\nCOPY x /", {}, ""),
        ("FROM a\nCOPY x /", {"drops_layers": True}, "a"),
        ("FROM a\nRUN x", {"first_base": "z"}, "z"),
        ("from --platform=x a as One\nFROM one\nrun x", {}, "a"),
        ("FROM scratch\nCOPY --chown=1 \\\n# why\n\n  --from=a x --from=b /", {}, "a"),
        ("# escape=`\nFROM c\nCOPY `\n--from=a c:\\\nCOPY --from='b' x /", {}, "a b"),
        (STAGES + "COPY --from=tools x /", {}, "a"),
        (STAGES + "COPY --from=1 x /", {}, "b"),
        (STAGES + "COPY --from=tools x /", {"target": "debug"}, "b"),
        (STAGES + "COPY --from=tools x /", {"contexts": {"tools": "docker-image://z"}}, "z"),
        (STAGES + "COPY --from=tools x /", {"contexts": {"a": "./folder"}}, ""),
        (STAGES + "RUN --mount=type=bind,from=tools,target=/m x", {}, "a c"),
        ("FROM a AS a\nFROM c\nCOPY --from=a x /", {}, "a"),
        ("ARG V=1 W\nARG I=a:$V\nFROM ${I}${W:--x} AS s\nFROM c\nCOPY --from=s x /", {}, "a:1-x"),
        ("ARG V=1\nFROM c\nARG V\nCOPY --from=a:$V x /", {"arguments": {"V": "2"}}, "a:2"),
        ("FROM c\nCOPY <<'END' /f\nFROM a\nRUN x\nEND\nCOPY --from=b x /", {}, "b"),
        ("FROM c\nRUN echo $((1 <<2))\nCOPY --from=b x /", {}, "b c"),
    ],
)
def test_only_the_images_that_the_target_needs_count(text, options, used):
    assert sorted(images_used(text, Build(**options))) == used.split()


@pytest.mark.parametrize(
    ("line", "used"),
    [
        ("build -qf other/Dockerfile app", "other"),
        ("build -qfother/Dockerfile app", "other"),
        ("build -qt other app", "app"),
        ("build app --label other", "app"),
        ("build --no-cache app --cert-dir other", "app"),
        ("build --label other --compress app", "app"),
        ("commit -qs box", "box"),
        ("commit -q box", ""),
        ("commit --squash=1 box", "box"),
        ("commit -qs=True box", "box"),
        ("commit --squash --squash=false box", ""),
        ("build --squash-all=T flat", "flat"),
        ("build --squash-all=false flat", ""),
    ],
)
def test_joined_options_and_a_folder_as_a_value_hide_no_source(line, used, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("app", "other"):
        os.mkdir(name)
        (tmp_path / name / "Dockerfile").write_text(f"FROM scratch\nCOPY --from={name} x /")
    os.mkdir("flat")
    (tmp_path / "flat/Dockerfile").write_text("FROM flat")
    (program := tmp_path / "podman").write_text(
        """#!/bin/sh\necho '[{"Id": "0", "Image": "'$4'", "RepoTags": ["a.test/'$4':1"]}]'"""
    )
    program.chmod(0o755)
    images = Command([str(program), *line.split()]).images()
    assert [it.names for it in images] == [[f"a.test/{it}:1"] for it in used.split()]


@pytest.mark.parametrize("seed", range(4))
def test_no_containerfile_ends_the_wrapper(seed):
    chance = random.Random(seed)
    words = "FROM AS ARG COPY RUN a 0 1 --from=a --from=1 --from= $a ${a:- } a=$a <<a \\ ` # ' ="
    pieces = [*words.split(), *"\n" * 8, "\nFROM", "\0"]
    for _ in range(1000):
        text = " ".join(chance.choices(pieces, k=chance.randrange(30)))
        assert all(images_used(text, Build(target=chance.choice(["", "a"]))))


@pytest.mark.mounts
@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_nothing_is_copied_out_of_a_stopped_image_and_nothing_is_destroyed(node):
    node.set_up()
    node.host.wraps = True
    (bad, text, digest), (good, other, _) = pulled(node), pulled(node, "good")
    container = node.host.podman("create", bad).stdout.strip()
    built(node, "child", bad, COPY)
    direct, archive = f"FROM {good}\nCOPY --from={bad} /text /text", node.host.folder / "out.tar"

    def staged(base):
        return f"FROM {base} AS source\nFROM {good}\nCOPY --from=source /text /text"

    (arguments := node.host.folder / "arguments").write_text(f"# the source\nSOURCE={bad}\n")
    by_argument = f"ARG SOURCE={good}\n" + staged("$SOURCE")
    assert build(node, "named", by_argument).returncode == 0
    node.cluster.keel("hold", digest, "--reason=a doubt")
    for done in (
        *(
            node.host.podman("build", *it, node.host.folder / "named", code=None)
            for it in (("--build-arg", f"SOURCE={bad}"), ("--build-arg-file", arguments))
        ),
        build(node, "direct", direct),
        build(node, "staged", staged("child")),
        node.host.podman("build", "-f", "-", node.host.folder / "direct", input=direct, code=1),
        node.host.podman("container", "export", "-o", archive, container, code=1),
        node.host.podman("cp", f"{container}:/text", archive, code=1),
        node.host.podman("commit", "--squash", container, "flat", code=1),
    ):
        assert done.returncode and "a doubt" in done.stderr and not archive.exists()
    with outage(node):
        assert "a doubt" in build(node, "offline", direct).stderr
        assert build(node, "sound", staged(good)).returncode == 0
    assert other in build(node, "unused", f"FROM {bad} AS debug\nFROM {good}\n{SHOW}").stdout
    built(node, "fix", bad, COPY)

    node.cluster.keel("release", digest)
    node.host.podman("export", "-o", archive, container)
    node.host.podman("build", "-t", "copy", "-f", "-", node.host.folder / "direct", input=direct)
    assert node.output("copy") == text

    node.agent.revoke(digest, reason="mines coins")
    fixed, *_ = node.push(bad)
    assert "mines coins" in build(node, "revoked", direct).stderr
    node.host.podman("build", "--pull", "-t", "fresh", node.host.folder / "direct")
    assert node.output("fresh") == fixed


@pytest.mark.mounts
@pytest.mark.parametrize("node", ["containerd"], indirect=True)
def test_another_shim_and_an_image_volume_start_no_revoked_image(node):
    """With runc's own shim under Kata's name, and a folder where containerd 2 mounts a volume."""
    real = shutil.which("containerd-shim-runc-v2", path=node.host.env["PATH"])
    (node.host.folder / "bin/containerd-shim-kata-v2").symlink_to(real)
    node.set_up()
    (bad, text, digest), (good, other, _) = pulled(node), pulled(node, "good")
    volume = node.host.folder / "io.containerd.grpc.v1.cri/image-volumes/pod" / digest[7:]
    volume.mkdir(parents=True)

    def start(name, *options):
        return node.host.ctr("run", "--rm", *options, name, os.urandom(6).hex(), code=None)

    mounting = f"--mount=type=bind,src={volume},dst=/m,options=rbind:ro"
    assert start(good, mounting).stdout == other
    node.cluster.keel("hold", digest, "--reason=a doubt")
    assert "a doubt" in start(good, mounting).stderr
    (node.host.settings / "bin/runc").unlink()
    kata = "--runtime=io.containerd.kata.v2"
    assert "a doubt" in (done := start(bad, kata)).stderr and not done.stdout
    assert start(good, kata).stdout == other
    node.cluster.keel("release", digest)
    assert start(bad, kata).stdout == text


@pytest.mark.parametrize(
    ("version", "used"), [("podman version 5", "container"), ("Docker", "docker")]
)
def test_a_docker_that_is_podman_reads_the_containerfile(version, used, tmp_path):
    for name in ("container", "docker"):
        steps = f"FROM scratch\nCOPY --from={name}@sha256:{'0' * 64} x /"
        (tmp_path / f"{name.title()}file").write_text(steps)
    (program := tmp_path / "docker").write_text(f"#!/bin/sh\necho {version}")
    program.chmod(0o755)
    (image,) = Command([str(program), "build", str(tmp_path)]).images()
    assert image.names == [f"docker.io/library/{used}@sha256:{'0' * 64}"]


@pytest.mark.mounts
@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_podman_copies_nothing_revoked_from_a_registry_that_is_no_upstream(node, tmp_path):
    node.set_up()
    node.host.wraps = True
    with docker_registry(tmp_path) as vendor:
        bad, good = (f"127.0.0.1:{vendor.port}/{it}:1" for it in ("bad", "good"))
        (_, digest, _), _ = node.push(bad), node.push(good)
        node.agent.revoke(digest, reason="mines coins")

        def copy(source):
            steps = f"FROM scratch\nCOPY --from={source} /text /text"
            words = "build", "--tls-verify=false", "-f", "-", tmp_path
            return node.host.podman(*words, input=steps, code=None)

        assert "mines coins" in copy(bad).stderr and copy(good).returncode == 0


@pytest.mark.mounts
@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_podmans_wrapper_pulls_nothing_that_the_build_would_not(node, tmp_path):
    node.set_up()
    node.host.wraps = True
    (policy := tmp_path / "policy.json").write_text('{"default": [{"type": "reject"}]}')
    with docker_registry(tmp_path) as vendor:
        node.push(source := f"127.0.0.1:{vendor.port}/good:1")

        def builds(*options):
            steps = f"FROM scratch\nCOPY --from={source} /text /text"
            words = "build", "--tls-verify=false", *options, "-f", "-", tmp_path
            return node.host.podman(*words, input=steps, code=None).returncode == 0

        assert not builds("--pull=false") and not builds("--signature-policy", policy)
        assert builds() and builds("--pull=false")

"""What Podman makes of a stopped image: mounts, builds and folders."""

import gzip
import json

import pytest

from tests.containers.test_runtimes import Node, build, node, outage, pulled, site
from tests.images.test_copies import manifest
from tests.support.cluster import eventually
from tests.support.containers import container_host
from tests.support.images import CONFIG, LAYER, Content, Repository, docker_registry
from tests.support.registry_gateway import issue_token
from tests.support.tools import CRANE, SKOPEO

__all__ = ["node", "site"]
pytestmark = [
    pytest.mark.mounts,
    pytest.mark.xdist_group("derived"),
    pytest.mark.parametrize("node", ["podman"], indirect=True),
]
SHOW, COPY = 'RUN ["/bin/cat", "/text"]', "COPY Containerfile /"


def publish(node, tag):
    node.host.podman("tag", tag, name := f"{node.own}/{node.repository}:{tag}")
    node.host.podman("push", "--creds", f"any:{node.cluster.admin_config.token}", name)
    return f"pkg:oci/{node.repository}@{tag}"


def built(node, tag, base, *steps):
    done = build(node, tag, "\n".join([f"FROM {base}", *steps]))
    assert done.returncode == 0, done.output
    return tag


def exported(node, name):
    container = node.host.podman("create", name).stdout.strip()
    (folder := node.host.folder / container[:12]).mkdir()
    node.host.podman("export", "--output", archive := folder.with_suffix(".tar"), container)
    node.host.podman("rm", container)
    node.host.run("tar", "-xf", archive, "-C", folder)
    return folder


def run_folder(node, folder, *options, path="/text"):
    words = *options, "--rootfs", folder, "/bin/cat", path
    return node.host.podman("run", "--rm", *words, code=None)


def test_no_kind_of_mount_shows_a_revoked_image(node):
    node.set_up("--strict")
    (bad, _, digest), (good, text, _) = pulled(node), pulled(node, "good")
    publish(node, built(node, "fix", bad, COPY))
    node.agent.revoke(digest, reason="mines coins")

    def mounts(source, name):
        for options in ("subpath=/bin", "subpath=/bin,rw=true"):
            mount = f"--mount=type=image,source={source},destination=/m,{options}"
            yield node.host.podman("run", "--rm", mount, good, "/m/cat", "/text", code=None)
        for at, options in enumerate(("target=/m,rw", "target=/m/bin,source=/bin,rw")):
            step = f'RUN --mount=type=bind,from={source},{options} ["/m/bin/cat", "/text"]'
            yield build(node, f"{name}{at}", f"FROM {good}\n{step}")

    for done in mounts(bad, "bad"):
        assert "mines coins" in done.stderr and text not in done.stdout
    for done in mounts("fix", "good"):
        assert text in done.stdout, done.output


def test_in_an_outage_only_a_pushed_fix_starts_on_a_revoked_base(node):
    node.set_up()
    bad, text, digest = pulled(node)
    publish(node, built(node, "fix", bad, COPY))
    node.agent.revoke(digest, reason="mines coins")
    node.set_up("--strict")  # which waits for the verdicts, however busy the machine is
    assert "mines coins" in node.refusal(bad) and node.output("fix") == text
    node.set_up()
    node.cluster.keel("agent", "--stop", home=node.home)

    with outage(node):
        done = build(node, "child", f"FROM {bad}\n{COPY}\n{SHOW}")
        assert "mines coins" in done.stderr and text not in done.stdout
        assert "mines coins" in node.refusal(built(node, "unrun", bad, COPY))
        assert node.output("fix") == node.output(built(node, "later", "fix", COPY, SHOW)) == text


@pytest.mark.parametrize(
    ("history", "step"), [([], "ENV PASSWORD=1"), ([{"created_by": "ADD"}] * 2, 'CMD ["/leak"]')]
)
def test_a_revoked_image_that_adds_no_layer_spares_its_allowed_base(node, history, step):
    node.set_up("--strict")
    text, *_ = node.push(base := f"{node.own}/{node.repository}:base", history=history)
    node.pull(base)
    child = publish(node, built(node, "child", base, step))
    built(node, "grandchild", "child", COPY)
    built(node, "sibling", base, COPY)
    node.agent.revoke(child, reason="has a password")
    for name in ("child", "grandchild"):
        assert "has a password" in node.refusal(name)
    assert node.output(base) == node.output("sibling") == text


def test_other_settings_do_not_free_a_revoked_images_own_layers(node):
    node.set_up("--strict")
    node.push(base := f"{node.own}/{node.repository}:base", history=[{"created_by": "ADD"}] * 2)
    app = publish(node, built(node, "app", base, SHOW, "ENV FIRST=1"))
    built(node, "again", base, SHOW, "ENV SECOND=1")
    copy = exported(node, built(node, "bare", base, SHOW))
    layers = node.host.podman("inspect", "-f", "{{.RootFS.Layers}}", "app", "again", "bare").stdout
    assert len(set(layers.splitlines())) == 1, "the build's cache gives the same layers"
    node.agent.revoke(app, reason="mines coins")
    for name in ("again", "bare"):
        assert "mines coins" in node.refusal(name)
    node.set_up()
    assert "mines coins" in run_folder(node, copy).stderr


def test_a_bases_folder_starts_though_an_image_with_the_same_files_is_revoked(node):
    node.set_up("--strict")
    base, text, _ = pulled(node)
    node.agent.revoke(publish(node, built(node, "child", base, "ENV A=1")), reason="a password")
    assert "a password" in node.refusal("child")
    node.set_up()
    assert run_folder(node, exported(node, base)).stdout == text


def test_a_folder_with_a_revoked_images_files_does_not_start(node):
    node.set_up("--strict")
    (bad, text, digest), (good, other, _) = pulled(node), pulled(node, "good")
    publish(node, built(node, "fix", bad, COPY))
    copy, sound, fixed = (exported(node, it) for it in (bad, good, "fix"))
    (copy / "added").touch()
    node.agent.revoke(digest, reason="mines coins")
    assert "mines coins" in node.refusal(bad) and node.output("fix") == text
    assert "made from a folder" in run_folder(node, sound).stderr

    node.set_up()
    mount = f"--mount=type=image,source={bad},destination=/m"
    for done in (run_folder(node, copy), run_folder(node, sound, mount, path="/m/text")):
        assert "mines coins" in done.stderr and not done.stdout
    assert run_folder(node, sound).stdout == other and run_folder(node, fixed).stdout == text


def test_an_archive_with_a_revoked_images_layers_and_another_config_does_not_start(node):
    texts = {}
    for tag in ("bad", "good"):
        texts[tag], *_ = node.push(name := f"{node.own}/{node.repository}:{tag}")
        changed, archive = f"{node.upstream}/{node.repository}-2:{tag}", node.host.folder / tag
        node.host.run(CRANE, "mutate", "--label", "converted=yes", "--tag", changed, name)
        copy = SKOPEO, "--insecure-policy", "copy", "--src-tls-verify=false", "--preserve-digests"
        node.host.run(*copy, f"docker://{changed}", f"oci-archive:{archive}:{tag}")
        node.host.podman("load", "--input", archive)
    node.set_up("--strict")
    node.agent.revoke(f"pkg:oci/{node.repository}@bad", reason="mines coins")
    assert "mines coins" in node.refusal("bad") and node.output("good") == texts["good"]
    assert "mines coins" in node.refusal(built(node, "child", "bad", COPY))
    publish(node, "child")
    assert node.output(built(node, "later", "child", SHOW)) == texts["bad"]


def test_a_short_name_means_the_registry_that_the_machine_had_chosen(node):
    chosen = f'unqualified-search-registries = ["{node.upstream}"]\n'
    (node.host.folder / ".config/containers/registries.conf").write_text(chosen)
    node.set_up()
    text, *_ = node.push(f"{node.upstream}/{node.repository}:v1")
    assert node.host.podman("run", "--rm", f"{node.repository}:v1").stdout == text


def test_containers_of_conmon_rs_give_no_all_clear(node):
    (program := node.host.folder / "conmonrs").symlink_to("/bin/sh")
    check = *node.cluster.program, "check", "--containers"
    env = node.cluster.environment(node.home)
    assert (
        "conmon-rs"
        in node.host.run(program, "-c", '"$@"; exit', "-", *check, env=env, code=1).output
    )


def test_a_revoked_layer_does_not_start_in_another_compression(node):
    node.set_up("--strict")
    node.push(f"{node.own}/{node.repository}:plain")
    repository = Repository(node.agent, node.repository, node.cluster.admin_config.token)
    plain = repository.get("manifests/plain").json
    described = plain["config"], *plain["layers"]
    config, *layers = (repository.get(f"blobs/{it['digest']}").body for it in described)
    layers = [gzip.decompress(it) if it.startswith(b"\x1f\x8b") else it for it in layers]
    for level in (0, 1):
        packed = [Content(LAYER, gzip.compress(it, level)) for it in layers]
        repository.push(
            manifest(Content(CONFIG, config + b" " * (1 + level)), *packed), f"v{level}"
        )
    node.pull(name := f"{node.own}/{node.repository}:v0")
    node.agent.revoke(packed[-1].digest, Content(LAYER, layers[-1]).digest, reason="mines coins")
    assert "mines coins" in node.refusal(name)
    assert "mines coins" in node.pull(name, code=None).stderr


def test_a_teams_stop_of_a_layer_keeps_only_its_own_recompressed_images_from_starting(node):
    node.set_up("--strict")
    text, _, plain = node.push(f"{node.own}/{node.repository}:plain")
    token, names = node.cluster.admin_config.token, []
    ours = Repository(node.agent, node.repository, token)
    found = ours.get("manifests/plain").json
    config, *layers = (
        ours.get(f"blobs/{it['digest']}").body for it in (found["config"], *found["layers"])
    )
    for level, name in enumerate((node.repository, f"others/{node.repository}")):
        packed = (Content(LAYER, gzip.compress(it, level)) for it in layers)
        copy = manifest(Content(CONFIG, config + b" " * (1 + level)), *packed)
        Repository(node.agent, name, token).push(copy, "copy")
        names.append(f"{node.own}/{name}:copy")
        node.pull(names[-1])
    issue_token(node.cluster, "acme", "--scope", "revoke", "--prefix", "oci/acme/")
    node.agent.revoke(plain, reason="mines coins", config=node.cluster.base / "acme.toml")
    assert "mines coins" in node.refusal(names[0]) and node.output(names[1]) == text


def test_a_repositorys_hold_is_saved_for_an_image_that_the_catalog_lacks(node):
    node.push(name := f"{node.upstream}/{node.repository}:v1")
    node.pull(name, any_http=True)
    node.set_up("--strict")
    digest = node.host.podman("inspect", "-f", "{{.Digest}}", name).stdout.strip()
    assert node.output(name)
    _, other, _ = node.push(f"{node.own}/{node.repository}-2:v1")
    node.agent.revoke(other)
    stopped = node.home / "images/stopped"
    eventually((stopped / other[7:]).exists, 120)  # so the agent has looked at all that it knows
    node.cluster.keel(
        "hold", f"pkg:oci/{node.upstream}/{node.repository}", "--reason=why", code=None
    )
    eventually((stopped / digest[7:]).exists, 180)


def test_strict_starts_an_empty_folder_as_that_of_a_pod_is(node):
    node.set_up("--strict")
    (bad, _, digest), (good, text, _) = pulled(node), pulled(node, "good")
    node.agent.revoke(digest, reason="mines coins")
    (empty := node.host.folder / "empty").mkdir()
    parts = (it for it in exported(node, good).iterdir() if it.name not in ("dev", "proc", "sys"))
    volumes = [f"--volume={it}:/{it.name}" for it in parts]
    assert run_folder(node, empty, *volumes).stdout == text
    mount = f"--mount=type=image,source={bad},destination=/m"
    assert "mines coins" in run_folder(node, empty, *volumes, mount).stderr


def test_a_layer_is_stopped_by_the_diff_id_that_podman_shows(node):
    node.set_up("--strict")
    text, *_ = node.push(base := f"{node.own}/{node.repository}:base")
    name = (
        publish(node, built(node, "app", base, COPY)).replace("pkg:oci", node.own).replace("@", ":")
    )
    top = json.loads(node.host.podman("inspect", "app").stdout)[0]["RootFS"]["Layers"][-1]
    node.host.podman("rmi", "app", name)
    node.pull(name)
    node.cluster.keel("hold", top, "--reason=a doubt")
    assert "a doubt" in node.refusal(name)
    node.cluster.keel("release", top)
    assert node.output(name) == text
    node.agent.revoke(top, reason="mines coins")
    assert "mines coins" in node.refusal(name) and node.output(base) == text
    assert "mines coins" in node.pull(name, code=None).stderr


def test_a_child_of_an_allowed_base_starts_where_only_it_was_pulled(
    node, tmp_path, tmp_path_factory
):
    node.set_up()
    text, *_ = node.push(base := f"{node.own}/{node.repository}:base")
    child = publish(node, built(node, "child", base, "ENV PASSWORD=1"))
    with (
        docker_registry(tmp_path) as vendor,
        container_host(tmp_path_factory.mktemp("host")) as host,
    ):
        name = f"127.0.0.1:{vendor.port}/sibling:1"
        publish(node, built(node, "sibling", base, COPY))
        node.host.run(CRANE, "copy", f"{node.own}/{node.repository}:sibling", name)
        node.agent.revoke(child)
        (other := Node((node.cluster, node.upstream), host, "podman")).set_up("--strict")
        other.pull(name, any_http=True)
        assert other.output(name) == text

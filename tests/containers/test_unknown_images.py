"""A container whose image cannot be identified does not start, and ordinary ones do."""

import pytest

from tests.containers.test_derived import COPY, SHOW, built, exported, run_folder
from tests.containers.test_runtimes import node, outage, pulled, site
from tests.support.tools import PODMAN

__all__ = ["node", "site"]
pytestmark = [pytest.mark.mounts, pytest.mark.xdist_group("unknown-images")]
on_podman = pytest.mark.parametrize("node", ["podman"], indirect=True)


@on_podman
def test_what_is_made_here_of_a_clean_base_starts_also_in_an_outage(node):
    node.set_up()
    base, text, _ = pulled(node)
    node.agent.revoke(pulled(node, "other")[2])
    built(node, "app", base, COPY, SHOW)
    node.host.podman("commit", node.host.podman("create", base).stdout.strip(), "committed")
    folder = exported(node, base)
    node.host.podman("import", "--change=CMD /bin/cat /text", folder.with_suffix(".tar"), "flat")
    assert node.output("app") == node.output("committed") == text
    assert node.host.podman("run", "--entrypoint=/bin/cat", "flat", "/text").stdout == text
    assert run_folder(node, folder).stdout == run_folder(node, folder).stdout == text
    with outage(node):
        assert node.output(base) == node.output(built(node, "late", "app", SHOW)) == text
        node.cluster.keel("agent", "--stop", home=node.home)
        assert node.output("late") == text


@on_podman
@pytest.mark.option("setup --allow-unknown-images")
def test_a_folder_that_is_no_stored_images_copy_does_not_start(node):
    node.set_up()
    (bad, text, digest), (base, *_) = pulled(node), pulled(node, "base")
    gone, changed = exported(node, bad), exported(node, bad)
    (changed / "text").write_text(text + "!")
    added = exported(node, built(node, "child", base, COPY))
    node.agent.revoke(digest, reason="mines coins")
    assert "is not known" in run_folder(node, changed).stderr
    node.host.podman("rmi", "--force", bad, "child")
    for folder in (gone, added):
        done = run_folder(node, folder)
        assert "--allow-unknown-images" in done.stderr and not done.stdout
    node.set_up("--allow-unknown-images")
    assert run_folder(node, gone).stdout == text


@pytest.mark.parametrize("node", ["containerd"], indirect=True)
def test_a_folder_does_not_start_in_containerd(node):
    node.set_up()
    (folder := node.host.folder / "root").mkdir()
    done = node.host.ctr("run", "--rm", "--rootfs", folder, "it", "/bin/cat", code=None)
    assert "is not known" in done.stderr


@on_podman
def test_an_image_of_an_additional_store_is_identified(node):
    node.set_up()
    text, digest, _ = node.push(name := f"{node.own}/{node.repository}:1")
    shared = node.host.folder / "shared"
    node.host.run(PODMAN, "--root", shared, "--runroot", "/run/shared", "pull", name)
    words = f"--storage-opt=overlay.imagestore={shared}", "run", "--rm", "--pull=never", name
    assert node.host.podman(*words).stdout == text
    node.agent.revoke(digest, reason="mines coins")
    assert "mines coins" in node.host.podman(*words, code=None).stderr

"""The web page's list of where a package was installed."""

from playwright.sync_api import expect

from tests.incident.test_who_installed import places
from tests.support.browser import MARKUP, exported, signed_in
from tests.support.cluster import eventually
from tests.support.installing import keel_install, lock
from tests.support.packages import npm_tarball


def test_a_revoked_package_shows_its_installs_as_text(cluster, page, tmp_path):
    cluster.publish(bad := npm_tarball(tmp_path, "worm", "1.0.0"))
    for at, machine in enumerate(["laptop", MARKUP]):
        env = {"KEEL_MACHINE": machine, "KEEL_JOB": f"job {at}"}
        keel_install(cluster, lock(tmp_path / f"app{at}", bad), "--no-agent", env=env)
    eventually(lambda: len(places(cluster, "pkg:npm/worm")) == 2)
    cluster.revoke("pkg:npm/worm@1.0.0")
    signed_in(cluster, page, cluster.admin_config.token)
    page.click("#stops a")

    expect(page.locator("#installed .headline")).to_have_text("2 machines installed it")
    expect(page.locator("#installed tbody")).to_contain_text(MARKUP)
    lines = {(it["folder"], it["job"], it["packages"]) for it in exported(page, "#installed")}
    assert lines == {(f"{tmp_path}/app{at}", f"job {at}", "pkg:npm/worm@1.0.0") for at in (0, 1)}
    cluster.kill("mirror-1")
    page.locator("#installed").get_by_text("Refresh").click()
    expect(page.locator("#installed .gaps")).to_contain_text("mirror-1: ")

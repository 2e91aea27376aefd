"""The web page's list of where a package was installed."""

from playwright.sync_api import expect

from tests.support.browser import MARKUP, exported, signed_in
from tests.support.installing import lock
from tests.support.packages import npm_tarball
from tests.support.reports import await_places, install


def test_a_revoked_package_shows_its_installs_as_text(cluster, page, tmp_path):
    cluster.publish(bad := npm_tarball(tmp_path, "worm", "1.0.0"))
    for at, machine in enumerate(["laptop", MARKUP]):
        env = {"KEEL_JOB": f"job {at}"}
        install(cluster, lock(tmp_path / f"app{at}", bad), machine, "--no-agent", env=env)
    await_places(cluster, {("laptop", "app0"), (MARKUP, "app1")}, "pkg:npm/worm")
    cluster.revoke("pkg:npm/worm@1.0.0")
    signed_in(cluster, page, cluster.admin_config.token)
    page.click("#stops a")

    card = page.locator("#installed")
    expect(card.locator(".headline")).to_have_text("2 machines installed it")
    expect(card.locator("tbody")).to_contain_text(MARKUP)
    lines = {(it["folder"], it["job"], it["packages"]) for it in exported(page, "#installed")}
    assert lines == {(f"{tmp_path}/app{at}", f"job {at}", "pkg:npm/worm@1.0.0") for at in (0, 1)}
    page.set_viewport_size({"width": 390, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    card.get_by_text("Only after its stop").click()
    expect(card.locator(".headline")).to_have_text("No install after its stop is on record")
    cluster.kill("mirror-1")
    card.get_by_text("Search again").click()
    expect(card.locator(".gaps")).to_contain_text("mirror-1: ")

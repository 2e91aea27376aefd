"""The web page claims only what is so, and offers only what can work."""

import json
import re
from hashlib import sha256

import pytest
from playwright.sync_api import expect

from tests.incident.test_page_incident import as_admin
from tests.incident.test_who import fetch
from tests.support.browser import signed_in
from tests.support.holds import Holds
from tests.support.operating import token
from tests.support.packages import npm_tarball, wheel
from tests.support.registry_gateway import running_gateway


def bundler(folder, name, version):
    manifest = f'{{"name": "inner", "version": "{version}"}}'
    return npm_tarball(folder, name, files={"node_modules/inner/package.json": manifest})


def test_a_project_whose_only_version_is_revoked_can_still_be_held(cluster, page, tmp_path):
    cluster.publish(wheel(tmp_path, "lone", "1"))
    cluster.revoke("pkg:pypi/lone@1")
    assert "pkg:pypi/lone: partly stopped" in cluster.keel("review", "pkg:pypi/lone").stdout
    as_admin(cluster, page, view="#target=pkg:pypi/lone")
    expect(page.locator("#package h2")).to_have_text("pkg:pypi/lone partly stopped")
    page.click("#open-hold")
    page.keyboard.type("its next release too\n")
    expect(page.locator("#open-release")).to_be_visible()


def test_a_tarball_is_refused_with_what_it_bundles_and_only_then(cluster, page, tmp_path):
    inner = [npm_tarball(tmp_path, "inner", it) for it in ("1.0.0", "2.0.0")]
    cluster.publish(*inner, bundler(tmp_path, "bad", "1.0.0"), bundler(tmp_path, "good", "2.0.0"))
    fetch(cluster, "unlucky", "pkg:npm/bad@1.0.0")
    fetch(cluster, "lucky", "pkg:npm/good@1.0.0")
    cluster.revoke("pkg:npm/inner@1.0.0", reason="steals")
    said = cluster.keel("review", "pkg:npm/bad@1.0.0", "pkg:npm/good@1.0.0").stdout
    assert "bad@1.0.0: refused, since it bundles pkg:npm/inner@1.0.0: steals" in said
    assert "good@1.0.0: allowed" in said

    as_admin(cluster, page, view="#target=pkg:npm/inner")
    headline = "2 machines fetched it, 1 of them a stopped file"
    expect(page.locator("#who .headline")).to_have_text(headline)
    page.locator("#who .bundlers").get_by_text("bad@").click()
    expect(page.locator("#package h2")).to_have_text("pkg:npm/bad@1.0.0 refused")
    expect(page.locator("#package .reason")).to_contain_text("bundles pkg:npm/inner@1.0.0: steals")
    for name, state in (("bad", "refused"), ("good", "allowed")):
        page.evaluate(f"location.hash = 'target=pkg:npm/{name}'")
        expect(page.locator("#files tr", has_text=f"{name}-").locator(".pill")).to_have_text(state)


def test_a_project_is_partly_stopped_if_a_version_is_refused(cluster, page, tmp_path):
    cluster.publish(npm_tarball(tmp_path, "inner", "1.0.0"), bundler(tmp_path, "outer", "1.0.0"))
    fetch(cluster, "unlucky", "pkg:npm/outer@1.0.0")
    cluster.revoke("pkg:npm/inner@1.0.0", reason="steals")
    why = "version 1.0.0 bundles pkg:npm/inner@1.0.0: steals"
    assert f"outer: partly stopped, since {why}" in cluster.keel("review", "pkg:npm/outer").stdout
    as_admin(cluster, page, view="#q=outer")
    expect(page.locator("#results .pill, #package h2 .pill")).to_have_text(["partly stopped"] * 2)
    expect(page.locator("#package .reason")).to_have_text(why)
    expect(page.locator("#who .headline")).to_have_text("1 machine fetched it")


def test_a_refused_tarball_waits_for_the_stop_of_what_it_bundles(cluster, page, tmp_path):
    tarballs = [bundler(tmp_path, it, "1.0.0") for it in ("plain", "cleared", "held")]
    cluster.publish(npm_tarball(tmp_path, "inner", "1.0.0"), *tarballs)
    cluster.keel("hold", "pkg:npm/cleared@1.0.0", "pkg:npm/held@1.0.0", "--reason", "looking")
    cluster.keel("release", "pkg:npm/cleared@1.0.0", "--wait")
    as_admin(cluster, page)
    expect(page.locator("#stops .total").first).to_have_text("On all mirrors, 2 of 2")
    cluster.pause("mirror-1")
    cluster.revoke("pkg:npm/inner@1.0.0", reason="steals")
    for name in ("plain@1.0.0", "cleared@1.0.0", "held@1.0.0", "plain"):
        page.evaluate(f"location.hash = 'target=pkg:npm/{name}'")
        expect(page.locator("#package h2")).to_contain_text(f"pkg:npm/{name} ")
        expect(page.locator("#reach .reason").first).to_have_text("steals")
        expect(page.locator("#reach .headline")).to_have_text("On 1 of 2 mirrors")


def test_an_advisory_is_not_said_to_stop_a_version_that_it_spares(cluster, page, tmp_path):
    cluster.publish(wheel(tmp_path, "ours", "1"))
    (holds := Holds(cluster)).advise("ours", "MAL-1")
    assert holds.states("pkg:pypi/ours@1") == ["allowed"]
    assert "MAL-1" not in cluster.keel("review", "pkg:pypi/ours@1").stdout
    as_admin(cluster, page, view="#target=pkg:pypi/ours@1")
    expect(page.locator("#package")).to_contain_text("It has no revocation or hold.")
    expect(page.locator("#reach")).to_have_text(re.compile(r"nothing to wait for\.$"))
    page.evaluate("location.hash = 'target=pkg:pypi/ours'")
    expect(page.locator("#package")).to_contain_text(re.compile("about the public package.*MAL-1"))
    page.evaluate("location.hash = 'target=pkg:pypi/ours@99'")
    expect(page.locator("#package h2")).to_have_text("pkg:pypi/ours@99 held")
    expect(page.locator("#package .reason")).to_contain_text("MAL-1")


@pytest.mark.parametrize("of_all", [False, True])
def test_a_proposed_revocation_is_ended_where_that_can_work(cluster, page, tmp_path, of_all):
    cluster.publish(wheel(tmp_path, "odd", "1"))
    cluster.keel("admin", "second-person", "0", "--dir", cluster.folder)
    cluster.revoke(*["pkg:pypi/odd", "--all-versions"] if of_all else ["pkg:pypi/odd@1"], code=None)
    as_admin(cluster, page, view="#target=pkg:pypi/odd")
    expect(page.locator("#package h2")).to_have_text("pkg:pypi/odd partly stopped")
    assert page.locator("#open-release").count() == of_all
    if not of_all:
        page.locator("#package .stop").get_by_text("pkg:pypi/odd@1").click()
    page.click("#open-release")
    page.keyboard.type("a false alarm\n")
    expect(page.locator(".outcome.good")).to_be_visible()
    assert Holds(cluster).states("pkg:pypi/odd@1") == ["allowed"]


def test_the_result_of_a_hold_is_dated_and_green_only_while_it_stands(cluster, page, tmp_path):
    cluster.publish(wheel(tmp_path, "odd", "1"))
    as_admin(cluster, page, view="#target=pkg:pypi/odd@1")
    page.click("#open-hold")
    page.keyboard.type("looking\n")
    expect(page.locator(".outcome.good")).to_have_text(re.compile(r"held, at \d{4}-.* UTC\.$"))
    cluster.keel("release", "pkg:pypi/odd@1")
    expect(page.locator("#package h2")).to_have_text("pkg:pypi/odd@1 allowed")
    expect(page.locator(".outcome.good")).to_have_count(0)


def test_history_names_its_targets_and_leaves_out_other_versions(cluster, page):
    holds = Holds(cluster)
    holds.see("lib", "1.0", "1.1")
    holds.advise("lib", "MAL-1", "1.1")
    cluster.keel("hold", "pkg:pypi/lib@1.0", "--reason", "looking")
    as_admin(cluster, page, view="#target=pkg:pypi/lib@1.0")
    lines = page.locator("#reach .list li")
    expect(lines).to_have_text([re.compile(r"pkg:pypi/lib@1\.0.*looking")])
    page.evaluate("location.hash = 'target=pkg:pypi/lib@1.1'")
    expect(lines).to_have_text([re.compile("pkg:pypi/lib.*MAL-1")])


def test_an_overruled_advisory_is_not_given_as_why_it_is_stopped(cluster, page):
    holds = Holds(cluster)
    holds.see("lib", "1.0")
    holds.advise("lib", "MAL-1")
    as_admin(cluster, page, view="#target=pkg:pypi/lib")
    expect(page.locator("#package h3")).to_have_text("Why it is stopped")
    cluster.keel("review", "--release", "pkg:pypi/lib", "--yes")
    expect(page.locator("#package h3")).to_have_text("Holds that no longer stop it")


def test_nothing_is_green_or_allowed_on_a_silent_replicas_word(cluster, page, tmp_path):
    cluster.publish(wheel(tmp_path, "lib", "1"))
    signed_in(cluster, page, view="#target=pkg:pypi/lib@1")
    expect(page.locator("#package h2")).to_have_text("pkg:pypi/lib@1 allowed")
    hide = "it => Object.defineProperty(document, 'hidden', {value: it, configurable: true})"
    page.evaluate(hide, True)
    page.wait_for_timeout(1000)  # for an answer that is on its way
    cluster.pause("authority-0")
    page.wait_for_timeout(3500)
    at_once = f"""() => {{
        ({hide})(false);
        document.dispatchEvent(new Event("visibilitychange"));
        return document.querySelectorAll("#board .good").length;
    }}"""
    assert page.evaluate(at_once) == 0
    expect(page.locator("#alarm")).to_contain_text("does not answer")
    expect(page.locator("#package h2")).to_have_text("pkg:pypi/lib@1 unknown")
    cluster.resume("authority-0")
    expect(page.locator("#package h2")).to_have_text("pkg:pypi/lib@1 allowed")


def test_nothing_is_allowed_on_the_word_of_a_replica_that_is_cut_off(make_cluster, page, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1, max_age=3600)
    cluster.publish(wheel(tmp_path, "lib", "1"))
    _, *others = cluster.names("authority")
    signed_in(cluster, page, view="#target=pkg:pypi/lib@1")
    title, alarm = page.locator("#package h2"), page.locator("#alarm")
    expect(title).to_have_text("pkg:pypi/lib@1 allowed")
    cluster.pause(*others)
    expect(alarm).to_contain_text(re.compile("no leader.*may lack the newest stops"))
    page.reload()
    expect(title).to_have_text("pkg:pypi/lib@1 unknown")
    expect(page.locator("#package")).to_contain_text("may be out of date")
    cluster.resume(*others)
    expect(title).to_have_text("pkg:pypi/lib@1 allowed")

    def behind_the_leader(route):
        route.fulfill(json=route.fetch().json() | {"version": 1})

    page.route("**/ui/nodes?*", behind_the_leader)
    expect(alarm).to_contain_text(re.compile("is behind the others.*may lack the newest stops"))
    expect(title).to_have_text("pkg:pypi/lib@1 unknown")
    page.unroute_all(behavior="wait")
    expect(title).to_have_text("pkg:pypi/lib@1 allowed")


def test_a_restarted_replica_claims_nothing_of_a_silent_mirror(cluster, page, tmp_path):
    cluster.publish(wheel(tmp_path, "bad", "1"))
    cluster.keel("revoke", "pkg:pypi/bad@1", "--reason", "bad", "--yes", "--wait")
    cluster.pause("mirror-1")
    cluster.restart("authority-0")
    signed_in(cluster, page)
    expect(page.locator("#stops .total")).to_have_text("On 1 of 2 mirrors. No word from mirror-1")


def test_a_hold_on_bytes_is_ended_on_the_bytes(cluster, page, tmp_path):
    cluster.publish(path := wheel(tmp_path, "odd", "1"))
    digest = f"sha256:{sha256(path.read_bytes()).hexdigest()}"
    cluster.keel("hold", digest, "--reason", "looking")
    as_admin(cluster, page, view="#target=pkg:pypi/odd@1")
    expect(page.locator("#package h2")).to_have_text("pkg:pypi/odd@1 held")
    assert page.locator("#open-release").count() == 0
    page.locator("#package .stop").get_by_text(digest).click()
    page.click("#open-release")
    page.keyboard.type("a false alarm\n")
    expect(page.locator(".outcome.good")).to_be_visible()
    assert Holds(cluster).states("pkg:pypi/odd@1") == ["allowed"]


def test_who_goes_on_without_a_mirror_that_has_only_just_frozen(cluster, tmp_path):
    cluster.publish(wheel(tmp_path, "bad", "1"))
    fetch(cluster, "laptop", "pkg:pypi/bad@1")
    cluster.get("authority-0", "/ui/nodes")
    cluster.pause("mirror-1")
    path = "/ui/who?target=pkg:pypi/bad@1"
    said = json.loads(cluster.get("authority-0", path, token=cluster.admin_config.token)[1])
    assert [it["machine"] for it in said["fetches"]] == ["laptop"]
    assert said["skipped"] == [cluster.url("mirror-1")]  # and not waited for until the timeout


def test_a_withdrawn_token_is_called_so(cluster, page, tmp_path):
    token(cluster, "issue", "ana", "--scope", "audit", "--out", tmp_path / "ana.toml")
    signed_in(cluster, page, (tmp_path / "ana.toml").read_text().partition("\nroot")[0])
    token(cluster, "withdraw", "ana")
    expect(page.locator("#trouble")).to_contain_text("withdrawn or has expired")


def test_an_intake_node_that_was_added_later_is_shown_when_it_dies(make_cluster, page):
    cluster = make_cluster(mirrors=1)
    cluster.keel("up", "--dir", cluster.folder, "--upstream", f"npm={cluster.spare_url()}")
    cluster.kill("intake-0")
    as_admin(cluster, page)
    expect(page.locator("#review .failure")).to_contain_text("alerts are missing (intake-0")
    expect(page.locator("#nodes tbody tr", has_text="intake-0")).to_contain_text("unreachable")


def test_an_open_tab_drops_a_package_that_has_been_restricted(cluster, page, tmp_path):
    cluster.publish(wheel(tmp_path, "closing"))
    signed_in(cluster, page, view="#target=pkg:pypi/closing")
    expect(page.locator("#files")).to_contain_text("allowed")
    cluster.keel("restrict", "pypi/closing", "--dir", cluster.folder)
    expect(page.locator("#package")).to_contain_text("restricted")
    expect(page.locator("#files")).to_have_count(0)


def test_a_gateway_is_shown_and_so_is_its_silence(cluster, page):
    signed_in(cluster, page)
    with running_gateway(cluster, "--workers", 1) as gateway:
        expect(page.locator(f'#nodes tr[data-key$=":{gateway.port}"]')).to_contain_text("serving")
    expect(page.locator("#warnings")).to_contain_text("gw-1 gives no status")

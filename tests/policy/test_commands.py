"""The policy on a running cluster. Each test applies its own, and uses names of its own."""

import shutil
import time
import tomllib
from urllib.parse import quote

import pytest
from playwright.sync_api import expect

from keelmirror.wire.incidents import utc
from tests.incident.conftest import new_page, page
from tests.incident.test_webhook import receiving
from tests.support.browser import signed_in
from tests.support.cluster import KEEL, eventually
from tests.support.maven import GROUP, element
from tests.support.operating import token
from tests.support.packages import npm_tarball, tar_bytes, zip_bytes
from tests.support.paths import Trial
from tests.support.terminal import on_terminal
from tests.support.tools import js_path
from tests.support.upstream import advisory

__all__ = ["new_page", "page"]
pytestmark = pytest.mark.xdist_group("policy")
AGPL, DAY = ["AGPL-3.0-only"], 86400
CRITICAL = [{"type": "CVSS_V3", "score": "CVSS:3.1/AV:N/AC:L/PR:N/UI:N/S:U/C:H/I:H/A:H"}]


def licensed(site, name, license):
    site.upstream.add_npm(name, fields={"license": license})
    return f"pkg:npm/{name}@1.0.0"


def vulnerable(name, fixed, **fields):
    events = [{"introduced": "0"}, {"fixed": fixed}]
    return advisory(f"GHSA-{name}", "npm", name, events=events, summary="A flaw", **fields)


def test_a_denied_licence_is_refused_at_its_first_fetch(site):
    site.apply(deny_licenses=AGPL)
    head = "Metadata-Version: 2.4\nName: copyleft\nVersion: {}\nLicense-Expression: AGPL-3.0-only\n"
    wheel = zip_bytes({"copyleft-1.0.dist-info/METADATA": head.format("1.0")})
    site.upstream.add_file("copyleft", "copyleft-1.0-py3-none-any.whl", wheel)
    sdist = tar_bytes({"copyleft-2.0/PKG-INFO": head.format("2.0")})
    site.upstream.add_file("copyleft", "copyleft-2.0.tar.gz", sdist)
    stated = (
        "<licenses><license><name>GNU Affero General Public License v3</name></license></licenses>"
    )
    site.central.add("base", more=f"<packaging>pom</packaging>{stated}")
    site.central.add("heir", more=element("parent", "base:1.0.0"))
    site.cluster.publish(npm_tarball(site.folder(), "ours", fields={"license": "AGPL-3.0"}))
    for target in (
        "pkg:pypi/copyleft@1.0",
        "pkg:pypi/copyleft@2.0",
        f"pkg:maven/{GROUP}/heir@1.0.0?file_name=heir-1.0.0.jar",
        "pkg:npm/ours@1.0.0",
        licensed(site, "both", "MIT AND AGPL-3.0-or-later"),
    ):
        said = site.refusal(target)
        assert "deny-licenses" in said and "AGPL-3.0" in said and "keel waive" in said
    site.central.add("plain")
    site.fetch(licensed(site, "vague", "SEE LICENSE IN LICENSE.txt"))
    site.fetch(licensed(site, "either", "MIT OR AGPL-3.0-only"), f"pkg:maven/{GROUP}/plain@1.0.0")
    # No later version had to hold them: they were never saved as allowed.
    assert site.keel("log", "pkg:pypi/copyleft", "--action", "hold", "--json").json["events"] == []
    assert "deny-licenses" in site.npm(site.folder(), "install", "both@1.0.0", code=3).output
    ((folder := site.folder()) / "package.json").write_text('{"dependencies": {"both": "1.0.0"}}')
    assert "deny-licenses" in site.npm(folder, "install", code=3).output


@pytest.mark.option("policy apply --dry-run", "policy apply --json", "policy apply --yes")
def test_a_dry_run_names_what_applying_then_stops(site):
    site.apply()
    target = licensed(site, "earlier", "SSPL-1.0")
    site.npm(folder := site.folder(), "install", "earlier@1.0.0")

    def dry_run():
        return site.apply("--dry-run", "--json", deny_licenses=["sspl-1.0"]).json

    eventually(lambda: dry_run()["installs"])
    said = dry_run()
    assert [it["package"] for it in said["stopped"]] == [target]
    assert [it["folder"] for it in said["installs"]] == [str(folder)]
    site.fetch(target)
    site.apply("--yes", deny_licenses=["sspl-1.0"])
    assert "SSPL-1.0" in site.refusal(target)
    site.apply()
    site.fetch(target)


@pytest.mark.option("policy show --json", "policy apply -y")
def test_applying_asks_first_and_what_is_shown_can_be_applied(site):
    site.apply("-y")
    (path := site.folder() / "p.toml").write_bytes(b"\xef\xbb\xbfmin-age = 60\r\n")
    assert "--yes" in site.keel("policy", "apply", path, code=2).output
    for typed, age in (("n\n", 0), ("y\n", 60)):
        on_terminal([*KEEL, "policy", "apply", path], site.cluster.environment(), typed)
        assert site.keel("policy", "show", "--json").json["policy"]["min-age"] == age
    site.apply(**tomllib.loads(site.keel("policy", "show").stdout))
    for rules, cause in (
        ({"min_ages": 1}, "min-ages"),
        ({"deny_severity": "grave"}, "grave"),
        ({"deny_licenses": ["AGLP-3.0"]}, "AGLP-3.0"),
    ):
        assert cause in site.apply(code=2, **rules).output


def test_a_severity_holds_while_its_advisory_says_so(site):
    site.apply()
    for version in ("1.0.0", "1.1.0", "2.0.0"):
        site.upstream.add_npm("flawed", version)
    site.upstream.advisories = [vulnerable("flawed", "2.0.0", severity=CRITICAL)]
    site.fetch("pkg:npm/flawed@1.0.0")
    eventually(lambda: site.apply("--dry-run", "--json", deny_severity="high").json["stopped"])
    site.npm(site.folder(), "view", "flawed")
    site.apply(deny_severity="high")
    for version in ("1.0.0", "1.1.0"):
        assert "GHSA-flawed is critical" in site.refusal(f"pkg:npm/flawed@{version}")
    site.fetch("pkg:npm/flawed@2.0.0")
    for words in (["release"], ["review", "--release", "--yes", "--reason", "fine"]):
        site.keel(*words, "pkg:npm/flawed@1.0.0", code=None)
        site.refusal("pkg:npm/flawed@1.0.0")
    site.upstream.advisories = [vulnerable("flawed", "2.0.0")]
    site.becomes("pkg:npm/flawed@1.0.0", "allowed")
    site.apply(deny_severity="high", grace=0)
    site.upstream.advisories = [vulnerable("flawed", "2.0.0", severity=CRITICAL)]
    site.becomes("pkg:npm/flawed@1.0.0", "held")
    site.upstream.advisories = [vulnerable("flawed", "2.0.0", withdrawn="2024-01-01T00:00:00Z")]
    site.becomes("pkg:npm/flawed@1.0.0", "allowed")
    assert not site.upstream.hits["/npm/flawed/-/flawed-1.1.0.tgz"]


def test_a_young_release_waits_and_installers_take_an_older_one(site):
    site.apply(min_age=DAY)
    site.upstream.add_npm("young")
    site.upstream.add_npm("young", "1.0.1", uploaded=utc(time.time()))
    assert "min-age" in site.refusal("pkg:npm/young@1.0.1")
    site.npm(folder := site.folder(), "install", "young")
    assert '"1.0.0"' in (folder / "node_modules/young/package.json").read_text()
    site.cluster.publish(npm_tarball(site.folder(), "fresh"))
    site.fetch("pkg:npm/fresh@1.0.0")


def test_ages_and_waivers_end_also_under_the_next_leader(site):
    site.apply(min_age=DAY, deny_licenses=AGPL)
    site.refusal(target := licensed(site, "brief", "AGPL-3.0"))
    site.upstream.add_npm("ripening", uploaded=utc(time.time() - DAY + 6))
    site.state("pkg:npm/ripening@1.0.0")
    assert site.waive(target, 4)["changed"] == 1
    site.cluster.restart("authority-0")
    site.becomes("pkg:npm/ripening@1.0.0", "allowed")
    site.becomes(target, "held")
    ended, _ = site.keel("log", target, "--action", "waive", "--json").json["events"]
    assert (ended["who"], ended["detail"]) == ("the policy", "ended: its time is up")


@pytest.mark.option("waive --for", "waive --reason", "waive --json", "waive --from")
def test_a_waiver_ends_only_the_policys_hold(site):
    site.apply(deny_licenses=AGPL)
    target, other = (licensed(site, name, "AGPL-3.0") for name in ("waived", "unwaived"))
    (names := site.folder() / "names").write_text(target)
    said = site.keel("waive", "--from", names, "--for", "3600", "--reason", "ahead", "--json").json
    assert (said["changed"], said["still_stopped"]) == (1, [])
    site.waive("pkg:npm/misspelt@1.0.0", code=5)
    assert (
        "ahead" in site.keel("log", target).stdout and "ahead" in site.keel("policy", "show").stdout
    )
    site.fetch(target)
    site.refusal(other)
    site.waive(target, 0)
    site.refusal(target)
    site.keel("hold", target, "--reason", "odd")
    assert [it["reason"] for it in site.waive(target)["still_stopped"]] == ["odd"]
    assert "policy" not in site.refusal(target)
    site.keel("release", target)
    site.fetch(target)
    site.cluster.revoke(target)
    site.waive(target)
    assert site.state(target) == "revoked"


def test_only_the_right_tokens_apply_and_waive(site, tmp_path):
    site.apply(deny_licenses=AGPL)
    site.refusal(target := licensed(site, "guarded", "AGPL-3.0"))
    words = "issue", "team", "--scope", "revoke", "--prefix", "npm/guarded"
    token(site.cluster, *words, "--out", team := tmp_path / "team.toml")
    assert "scope admin" in site.apply(config=team, code=1).output
    assert "for all packages" in site.waive(target, config=team, code=1)["message"]
    site.refusal(target)


def test_a_waiver_covers_no_later_objection(site):
    site.apply(deny_severity="high", min_age=DAY, grace=0)
    target = "pkg:npm/excused@1.0.0"
    site.upstream.add_npm("excused")
    site.upstream.advisories = [first := vulnerable("excused", "1.0.1", severity=CRITICAL)]
    site.becomes(target, "held")
    site.waive("pkg:npm/excused")
    site.fetch(target)
    site.upstream.add_npm("excused", "2.0.0", uploaded=utc(time.time()))
    site.becomes("pkg:npm/excused@2.0.0", "held")
    site.upstream.advisories = [first, first | {"id": "GHSA-later"}]
    site.becomes(target, "held")
    assert "GHSA-later" in (said := site.refusal(target)) and "GHSA-excused" not in said


def test_a_later_advisory_first_warns_of_a_version_in_use_and_malware_does_not(site, page):
    used, unused, worm = "pkg:npm/graced@1.0.0", "pkg:npm/graced@1.1.0", "pkg:npm/graced@3.0.0"
    site.apply(deny_severity="high")
    for version in ("1.0.0", "1.1.0", "3.0.0"):
        site.upstream.add_npm("graced", version)
    site.npm(folder := site.folder(), "install", "--save-exact", "graced@1.0.0")
    site.fetch(worm)
    with receiving() as receiver:
        secret = site.folder() / "secret"
        site.keel(
            "webhook", "add", "chat", receiver.url, "--dir", site.cluster.folder, "--out", secret
        )
        site.upstream.advisories = [
            vulnerable("graced", "2.0.0", severity=CRITICAL),
            advisory("MAL-1", "npm", "graced", ["3.0.0"]),
        ]
        assert "GHSA-graced is critical" in receiver.hears("warn", "graced")["reason"]
        site.keel("webhook", "remove", "chat", "--dir", site.cluster.folder)
    site.becomes(worm, "held")
    site.becomes(unused, "held")
    warning = f"warning: {used}: the policy's deny-severity: GHSA-graced is critical, so it will be"
    eventually(lambda: warning in site.fetch(used).stderr)
    assert warning in site.keel("install", cwd=folder).stderr
    assert warning in site.npm(folder, "ci").stderr
    assert "will be refused" in site.keel("review").stdout
    signed_in(site.cluster, page, site.cluster.admin_config.token)
    page.goto(f"{page.url.partition('#')[0]}#target={quote(used)}")
    expect(page.locator("#package")).to_contain_text("Why it will be refused")

    site.apply(deny_severity="high", grace=3)
    site.becomes(used, "held")
    site.apply(deny_severity="high")
    site.waive(unused, 1)
    site.becomes(unused, "held")  # although it may have been admitted meanwhile


@pytest.mark.parametrize("installer", ["npm", "uv"])
def test_installed_code_runs_and_is_reported_but_is_not_installed_again(site, tmp_path, installer):
    site.apply()
    with (trial := Trial(site.cluster, tmp_path)).stack:
        name, young = trial.name, utc(time.time())
        if installer == "npm":
            site.upstream.add_npm(name, uploaded=young)
            trial.env["PATH"] = js_path(tmp_path / "bin")
            trial.run("npm", "install", name)
            uses = [["node", "-e", f"require('{name}')"], ["npm", "exec", "--", "node", "-r", name]]
            tree, again = "node_modules", ["npm", "ci"]
        else:
            site.upstream.add_python(name, "1.0.0", listed={"upload-time": young})
            manifest = f'[project]\nname = "app"\nversion = "1"\ndependencies = ["{name}"]\n'
            (trial.project / "pyproject.toml").write_text(manifest)
            trial.run("uv", "sync")
            code = "-c", f"import {name}"
            uses = [[trial.project / ".venv/bin/python", *code], ["uv", "run", "python", *code]]
            tree, again = ".venv", ["uv", "sync", "--frozen"]
        target = f"pkg:{'npm' if installer == 'npm' else 'pypi'}/{name}@1.0.0"
        site.apply(min_age=DAY)

        assert "min-age" in trial.keel("check", tree, code=3).output
        assert "keel waive" in trial.keel("install", code=3).stderr
        for command in uses:
            trial.run(*command)
        trial.keel("run", "--no-gate", "--", *uses[0])
        trial.keel("run", "--", *uses[0], env={"KEEL_MIRRORS": site.cluster.spare_url()})
        copy = shutil.copytree(trial.project, tmp_path / "copy", ignore=lambda *_: [tree])
        assert "min-age" in trial.run(*again, cwd=copy, code=3).stderr
        assert not [*copy.glob(f"**/{name}*")]

        site.keel("hold", target, "--reason", "the policy's look-alike")
        assert "look-alike" in trial.run(*uses[0], code=3).stderr


def test_a_projects_waiver_covers_the_licence_of_what_upstream_has_now(site):
    site.apply(deny_licenses=AGPL)
    target = licensed(site, "bought", "AGPL-3.0-only")
    site.waive("pkg:npm/bought")
    site.fetch(target)
    other = licensed(site, "bought-too", "SSPL-1.0")
    site.waive("pkg:npm/bought-too")
    site.apply(deny_licenses=[*AGPL, "SSPL-1.0"])  # a rule that it did not break then
    assert "deny-licenses" in site.refusal(other)
    site.fetch(target)


def test_applying_counts_what_passes_for_want_of_a_fact(site):
    site.cluster.publish(npm_tarball(site.folder(), "unstated", fields={"license": "see inside"}))
    site.upstream.advisories.append(vulnerable("unrated", "2.0.0"))
    rules = {"deny_licenses": AGPL, "deny_severity": "high"}
    eventually(lambda: site.apply("--dry-run", "--json", **rules).json["unrated_advisories"])
    said = site.apply("--yes", "--json", **rules).json
    assert said["unlicensed_files"] and said["unrated_advisories"]


def test_without_a_gate_it_refuses_a_new_install_from_a_folder_and_spares_an_old_one(
    site, tmp_path
):
    site.apply()
    with (trial := Trial(site.cluster, tmp_path, "npm")).stack:
        trial.publish(file := npm_tarball(trial.dist, trial.name, fields={"license": AGPL[0]}))

        def install(folder, **options):
            (trial.project / folder).mkdir(exist_ok=True)
            words = "npm", "install", "--no-audit", "--prefix", ".", file
            return trial.keel(
                "run", "--no-gate", "--", *words, cwd=trial.project / folder, **options
            )

        install("old")
        site.apply(deny_licenses=AGPL)
        assert "deny-licenses" in install("new", code=3).stderr
        assert not (trial.project / "new/node_modules" / trial.name).exists()
        trial.keel("run", "--no-gate", "--", "npm", "rebuild", cwd=trial.project / "old")
        trial.publish(file := npm_tarball(trial.dist, f"{trial.name}-neighbour"))
        install("old")
        assert (trial.project / "old/node_modules" / trial.name).exists()

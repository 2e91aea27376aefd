"""The policy on a running cluster. Each test applies its own, and uses names of its own."""

import time
import tomllib

import pytest

from keelmirror.wire.incidents import utc
from tests.support.cluster import KEEL, eventually
from tests.support.maven import GROUP, element
from tests.support.packages import npm_tarball, tar_bytes, zip_bytes
from tests.support.terminal import on_terminal
from tests.support.upstream import advisory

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
    site.fetch(licensed(site, "either", "MIT OR AGPL-3.0-only"), f"pkg:maven/{GROUP}/plain@1.0.0")
    # No later version had to hold them: they were never saved as allowed.
    assert site.keel("log", "pkg:pypi/copyleft", "--action", "hold", "--json").json["events"] == []
    assert "deny-licenses" in site.npm(site.folder(), "install", "both@1.0.0", code=1).output


def test_an_unknown_licence_gets_what_the_policy_says(site):
    target = licensed(site, "vague", "SEE LICENSE IN LICENSE.txt")
    site.apply(deny_licenses=AGPL)
    site.cluster.publish(npm_tarball(site.folder(), "internal"))
    site.fetch(target)
    site.apply(deny_licenses=AGPL, unknown_license="deny")
    assert "unknown-license" in site.refusal(target)
    site.fetch("pkg:npm/internal@1.0.0")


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
    site.upstream.after("/feed.json", 2)
    site.fetch("pkg:npm/flawed@1.0.0")
    site.npm(site.folder(), "view", "flawed")
    site.apply(deny_severity="high")
    for version in ("1.0.0", "1.1.0"):
        assert "GHSA-flawed is critical (fixed in 2.0.0)" in site.refusal(
            f"pkg:npm/flawed@{version}"
        )
    site.fetch("pkg:npm/flawed@2.0.0")
    for words in (["release"], ["review", "--release", "--yes", "--reason", "fine"]):
        site.keel(*words, "pkg:npm/flawed@1.0.0", code=None)
        site.refusal("pkg:npm/flawed@1.0.0")
    site.upstream.advisories = [vulnerable("flawed", "2.0.0")]
    site.becomes("pkg:npm/flawed@1.0.0", "allowed")
    site.apply(deny_severity="high", unknown_severity="deny")
    assert "unknown severity" in site.refusal("pkg:npm/flawed@1.0.0")
    site.upstream.advisories = [vulnerable("flawed", "2.0.0", withdrawn="2024-01-01T00:00:00Z")]
    site.becomes("pkg:npm/flawed@1.0.0", "allowed")
    assert not site.upstream.hits["/npm/flawed/-/flawed-1.1.0.tgz"]


def test_a_young_release_waits_unless_it_is_a_fix(site):
    site.apply(min_age=DAY)
    site.upstream.add_npm("young")
    site.upstream.add_npm("young", "1.0.1", uploaded=utc(time.time()))
    assert "min-age" in site.refusal("pkg:npm/young@1.0.1")
    site.npm(folder := site.folder(), "install", "young")
    assert '"1.0.0"' in (folder / "node_modules/young/package.json").read_text()
    site.upstream.advisories = [vulnerable("young", "1.0.1")]
    site.becomes("pkg:npm/young@1.0.1", "allowed")
    site.apply(min_age=DAY, exempt_fixes=False)
    site.refusal("pkg:npm/young@1.0.1")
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
    assert said["unlisted"] == [target]
    assert (
        "ahead" in site.keel("log", target).stdout and "ahead" in site.keel("policy", "show").stdout
    )
    site.fetch(target)
    site.refusal(other)
    site.waive(target, 0)
    site.refusal(target)
    site.keel("hold", target, "--reason", "odd")
    assert [it["reason"] for it in site.waive("pkg:npm/waived")["still_stopped"]] == ["odd"]
    assert "policy" not in site.refusal(target)
    site.keel("release", target)
    site.fetch(target)
    site.cluster.revoke(target)
    site.waive(target)
    assert site.state(target) == "revoked"

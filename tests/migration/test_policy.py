from tests.policy.conftest import PolicySite
from tests.policy.test_commands import CRITICAL, licensed, vulnerable


def test_a_policy_judges_what_the_last_release_admitted(make_previous):
    old = make_previous(intake=True, authorities=1, mirrors=1)
    site = PolicySite(old.new, old.upstream)
    names = {"copyleft": "AGPL-3.0", "flawed": "MIT", "fine": "MIT"}
    copyleft, flawed, fine = (licensed(site, *it) for it in names.items())
    old.upstream.advisories = [vulnerable("flawed", "2.0.0", severity=CRITICAL)]
    old.upstream.after("/feed.json", 2)
    old.old.keel("fetch", "--to", "admitted", copyleft, flawed, fine)
    old.upgrade()
    site.apply(deny_licenses=["AGPL-3.0-only"], deny_severity="critical")
    assert "deny-licenses" in site.refusal(copyleft)
    site.becomes(flawed, "held")
    site.fetch(fine)

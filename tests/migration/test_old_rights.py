"""Sign-ins and waiting revocations that 0.4.0 has saved come under this release's rules."""

import pytest

from keelmirror.trust.policy import GroupRights, PeopleRule
from keelmirror.trust.tokens import Grant
from tests.migration.upgrading import answer
from tests.support.browser import chromium
from tests.support.cluster import eventually
from tests.support.oidc import RULES, Company, identity_provider
from tests.support.operating import admin
from tests.support.packages import wheel


def test_an_old_sign_in_revokes_only_its_groups_names(make_0_4_0):
    site = make_0_4_0(mirrors=1, signers=0)
    site.old.publish(wheel(site.dist, "payments"), wheel(site.dist, "web-ui"))
    with identity_provider(site.new.base) as provider, chromium() as new_page:
        rules = RULES.replace('"audit"]', '"audit"], names = ["pypi/web-*"]')
        Company(site.old, provider).set_rules(rules=rules)
        (company := Company(site.new, provider)).person(new_page(), "ana", groups=["security"])
    site.upgrade()
    why = "--reason", "test", "--yes"
    assert "only pypi/web-*" in company.keel("revoke", "pkg:pypi/payments@1.0", *why, code=1).stderr
    company.keel("revoke", "pkg:pypi/web-ui@1.0", *why)


@pytest.mark.parametrize(
    ("groups", "stops"),
    [
        ([["*"]], ("*",)),
        ([["*"], ["npm/a", "pypi/web-*"]], ("npm/a", "pypi/web-*")),
        ([["pypi/*"], ["npm/a", "pypi/web-*"]], ("pypi/web-*",)),
        ([["npm/a"], ["npm/b"]], ()),
    ],
)
def test_an_old_sign_in_keeps_what_any_of_its_possible_groups_would_give(groups, stops):
    rights = {str(it): GroupRights(("revoke",), tuple(it)) for it in groups}
    grant = Grant("person:ana", ("read", "revoke"), prefixes=())
    assert PeopleRule("https://id.example", "keel", rights).limited(grant).stoppable == stops


def test_an_old_waiting_revocation_holds_the_same_bytes_under_other_names(make_0_4_0):
    site = make_0_4_0(intake=True, mirrors=1)
    original, copy = "pkg:pypi/first@1.0", "pkg:pypi/second@1.0"
    content = wheel(site.dist, "first").read_bytes()
    for name in ("first", "second"):
        site.upstream.add_file(name, f"{name}-1.0-py3-none-any.whl", content)
    site.old.keel("fetch", original, copy, "--to=out")
    admin(site.old, "second-person", "0")
    assert site.old.revoke(original, code=None)["awaiting"]
    assert answer(site.old, copy).state == "allowed"
    site.upgrade()
    eventually(lambda: "awaits a second person" in answer(site.new, copy).reason)
    site.new.keel("release", original)
    eventually(lambda: answer(site.new, copy).state == "allowed")

"""No answer of the web page gives a restricted package away."""

import json
from hashlib import sha256

from playwright.sync_api import expect

from tests.incident.test_page_developers import asked
from tests.support.browser import signed_in
from tests.support.packages import npm_tarball
from tests.support.registry_gateway import issue_token

PREFIX, SECRET = "npm/@acme/pay-", "pkg:npm/%40acme/pay-secret"


def test_the_page_shows_a_restricted_package_only_to_its_readers(cluster, page, tmp_path):
    files = [npm_tarball(tmp_path, "@acme/pay-secret", f"{it}.0.0") for it in (1, 2)]
    files.append(npm_tarball(tmp_path, "@acme/pay-secret", "3.0.0", bundled={"open": "1.0.0"}))
    cluster.publish(*files, npm_tarball(tmp_path, "open"))
    cluster.revoke(f"{SECRET}@1.0.0", reason="a secret flaw")
    cluster.keel("hold", f"{SECRET}@2.0.0", "--reason", "a secret doubt", "--yes")
    cluster.keel("restrict", PREFIX, "--dir", cluster.folder, "--timeout", 120)
    scopes = "--scope", "read", "--scope", "audit"
    member = issue_token(cluster, "member", *scopes, "--read", PREFIX)
    other = issue_token(cluster, "other", *scopes)

    digests = [f"sha256:{sha256(it.read_bytes()).hexdigest()}" for it in files]
    questions = [
        ("packages", {}),
        ("stops", {}),
        ("review", {}),
        ("who", {"target": "pkg:npm/open"}),
    ]
    questions += [("search", {"q": it}) for it in ("acme", PREFIX, "cret", files[2].name)]
    questions += [("project", {"target": it}) for it in digests]
    questions += [("history", {"target": it}) for it in digests[:2]]
    for path, query in questions:  # the member asks first, so that its answer may be kept
        assert "pay-secret" in json.dumps(asked(cluster, path, member, **query)), (path, query)
        assert "pay-secret" not in json.dumps(asked(cluster, path, other, **query)), (path, query)
    assert asked(cluster, "stops", other)["events"] == []
    for event in asked(cluster, "stops", member)["events"]:
        asked(cluster, "stop", other, 400, id=event["id"])
    file = asked(cluster, "about", member, target=SECRET)["file"]
    asked(cluster, "texts", member, target=file)
    for path in ("project", "about", "texts", "history", "who", "installed"):
        for target in (file, f"{SECRET}-absent"):
            assert "restricted" in asked(cluster, path, other, 403, target=target)

    signed_in(cluster, page, token=other, view="#packages=all")
    expect(page.locator("#packages td a")).to_have_text(["npm/open"])
    page.fill("#query", "@acme/pay-secret")
    expect(page.locator("#results")).to_contain_text("Some names are restricted")
    page.fill("#query", SECRET)
    expect(page.locator("#package")).to_contain_text("is restricted")

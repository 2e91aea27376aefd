"""The catalog knows how new each hold's record is, so no intake node undoes it by an older one."""

import shutil

from tests.support.upstream import advisory


def record(versions, day, name="MAL-1", project="lib"):
    return advisory(name, "PyPI", project, versions, modified=f"2025-01-{day:02}T00:00:00Z")


def tell(site, serial, *records):
    """A first hold that ends shows that the records were acted on, since holds end last."""
    for versions, day, state in ((["1"], 1, "held"), (["2"], 2, "unlisted")):
        mark = record(versions, day, f"MAL-9{serial}", f"mark{serial}")
        site.upstream.advisories = [*records, mark]
        site.becomes(f"pkg:pypi/mark{serial}@1", state)


def test_an_older_record_ends_no_hold_after_intake_has_lost_its_folder(make_site):
    site = make_site(feed="/feed.json")
    tell(site, 0, record(["1", "2"], 1))
    tell(site, 1, record(["1", "2"], 3))  # only its date is new
    site.cluster.kill("intake-0")
    shutil.rmtree(site.cluster.node_config("intake-0").dir)
    site.upstream.advisories = [older := record(["1", "3"], 2)]
    site.cluster.restart("intake-0")
    site.becomes("pkg:pypi/lib@3", "held")
    tell(site, 2, older)
    assert site.state("pkg:pypi/lib@2") == "held"

    site.upstream.advisories = [record(["1"], 4)]
    site.becomes("pkg:pypi/lib@2", "unlisted")


def test_nor_does_an_older_withdrawal(make_site):
    site = make_site(feed="/feed.json")
    tell(site, 0, record(["1"], 3))
    site.cluster.kill("intake-0")
    shutil.rmtree(site.cluster.node_config("intake-0").dir)
    site.upstream.advisories = [older := record(["1"], 1) | {"withdrawn": "2025-01-02T00:00:00Z"}]
    site.cluster.restart("intake-0")
    tell(site, 1, older)
    assert site.state("pkg:pypi/lib@1") == "held"

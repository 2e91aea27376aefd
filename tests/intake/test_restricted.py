"""A restricted name is not sought upstream, and no installer's cache gives it."""

from tests.support.packages import wheel
from tests.support.registry_gateway import issue_token


def test_pip_and_uv_are_refused_with_warm_caches_and_go_on_with_open_packages(make_site, tmp_path):
    site = make_site()
    cluster, as_fleet = site.cluster, {"config": site.cluster.client_file}
    cluster.publish(wheel(tmp_path, "pay-ledger"))
    for name in ("colors", "pay-public", "pay-new"):
        site.upstream.add_python(name)
    for installer in ("pip", "uv"):
        installed = site.python(installer, "pay-ledger", "pay-public", **as_fleet)
    issue_token(cluster, "team", "--read", "pypi/pay-")
    site.keel("restrict", "pypi/pay-", "--dir", cluster.folder)

    for installer in ("pip", "uv"):
        for name in ("pay-ledger", "pay-public==1.0", "pay-new"):
            assert not any(site.python(installer, name, code=3, **as_fleet).glob("pay*"))
        site.python(installer, "colors", **as_fleet)
    assert not [it for it in site.upstream.hits if "pay-new" in it]
    assert "restricted" in site.keel("check", installed, code=3, **as_fleet).output
    team = {"config": cluster.base / "team.toml", "home": "team"}
    site.python("uv", "pay-ledger", "pay-public", **team)
    said = site.keel("fetch", "pkg:pypi/pay-new@1.0", "--to", tmp_path, code=5, **team).stderr
    assert "restricted names of your own" in said
    assert not [it for it in site.upstream.hits if "pay-new" in it]

    site.upstream.add_python("licensed")  # no name of one's own is beside it
    site.keel("restrict", "pypi/licensed", "--allow", "team", "--dir", cluster.folder)
    site.python("uv", "licensed", **team)

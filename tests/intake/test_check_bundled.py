"""`keel check` takes a package for bundled only if npm would not download it."""

import json
from hashlib import sha256

import pytest

from tests.intake.test_check_origins import checked, install
from tests.intake.test_check_origins import name as name
from tests.support.packages import npm_tarball

RECORDS = ("package-lock.json", "node_modules/.package-lock.json")
PATHS = ("package-lock.json", "node_modules")


def offered(site, tmp_path, name):
    site.upstream.add_npm(name, data=(data := npm_tarball(tmp_path, name).read_bytes()))
    return f"sha256:{sha256(data).hexdigest()}"


@pytest.mark.parametrize("is_projects_bundle", [False, True])
def test_a_download_that_is_marked_as_bundled_is_judged_by_its_bytes(
    site, tmp_path, name, is_projects_bundle
):
    digest = offered(site, tmp_path, name)
    manifest = {"dependencies": {name: "1.0.0"}, "bundleDependencies": [name] * is_projects_bundle}
    project = install(tmp_path, site.upstream, {}, **manifest)
    for record in RECORDS:
        lock = json.loads((project / record).read_text())
        lock["packages"][f"node_modules/{name}"] = {"version": "1.0.0", "inBundle": True}
        (project / record).write_text(json.dumps(lock))
    site.cluster.revoke(digest)
    checked(site, tmp_path, project / PATHS[is_projects_bundle], 3)


@pytest.mark.parametrize("version", [1, 3])
def test_a_mark_is_not_believed_if_nothing_bundles_the_package(site, tmp_path, name, version):
    packages = {
        "node_modules/outer": {"version": "1.0.0", "bundleDependencies": ["another"]},
        f"node_modules/outer/node_modules/{name}": {"version": "1.0.0", "inBundle": True},
    }
    nested = {name: {"version": "1.0.0", "bundled": True}}
    lock = {"packages": packages} if version == 3 else {"dependencies": nested}
    (tmp_path / RECORDS[0]).write_text(json.dumps(lock | {"lockfileVersion": version}))
    site.cluster.revoke(offered(site, tmp_path, name))
    checked(site, tmp_path, tmp_path / RECORDS[0], 3)


@pytest.mark.parametrize("is_declared", [True, False])
def test_an_unlisted_copy_in_a_bundle_is_named_and_does_not_go_upstream(
    site, tmp_path, name, is_declared
):
    inner, deeper, outer = (f"{name}{it}" for it in ("inner", "deeper", "outer"))
    manifests = {inner: {"dependencies": {deeper: "1.0.0"}}, deeper: {}}
    if not is_declared:
        manifests = {inner: {}, f"{inner}/node_modules/{deeper}": {}}
    files = {
        f"node_modules/{key}/package.json": json.dumps(
            it | {"name": key.rpartition("/")[2], "version": "1.0.0"}
        )
        for key, it in manifests.items()
    }
    fields = {"dependencies": {inner: "1.0.0"}, "bundleDependencies": [inner]}
    site.upstream.add_npm(outer, files=files, fields=fields).update(fields)
    project = install(tmp_path, site.upstream, {outer: "1.0.0"})
    site.upstream.hits.clear()
    for path in PATHS:
        assert "2 of its packages" in str(checked(site, tmp_path, project / path, 0)["skipped"])
    (project / RECORDS[1]).unlink()
    checked(site, tmp_path, project, 0)
    assert not any(inner in path or deeper in path for path in site.upstream.hits)
    site.cluster.revoke(f"pkg:npm/{deeper}@1.0.0", code=5)  # by name, as it is unlisted
    for path in PATHS:
        checked(site, tmp_path, project / path, 3)

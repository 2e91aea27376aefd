"""A named upstream that has only some names: a vendor's index beside the public one."""

import json

import pytest

from tests.intake.test_other_indexes import install_by_default
from tests.support.cluster import eventually
from tests.support.tools import js_path
from tests.support.upstream import Said, as_json, running_upstream


def with_vendor(site, vendor, *options, login=""):
    public, named = site.upstream.url, vendor.url.replace("//", f"//{login}")
    upstreams = (
        *(f"pypi={public}/simple", f"pypi:vendor={named}/simple"),
        *(f"npm={public}/npm", f"npm:vendor={named}/npm"),
    )
    site.keel(
        "up", "--dir", site.cluster.folder, *(f"--upstream={it}" for it in upstreams), *options
    )
    site.agent.catch_up()


def old_copy(site, vendor, name, **listed):
    for version in ("1", "2"):
        site.upstream.add_python(name, version)
    vendor.add_python(name, "1", listed=listed)


def versions(site, name):
    return sorted(it.split("-")[1] for it in site.listing(name))


def is_undecided(site, name):
    answer = site.agent.get(f"{site.upstream.url}/simple/{name}/", Accept="text/html")
    return answer.status == 403 and "--upstream-names" in answer.json["detail"]


def test_a_vendors_old_copy_hides_no_public_release(make_site, team):
    site = make_site(refresh=3600)
    for name in ("listed", "admitted", "locked"):
        old_copy(site, team, name)
    old_copy(site, team, "unhashed", hashes={})
    for index, numbers in ((site.upstream, "12"), (team, "1")):
        for number in numbers:
            index.add_npm("lib", f"{number}.0.0")
    with_vendor(site, team)
    site.fetch("pkg:pypi/admitted@1", "pkg:pypi/locked@1", "pkg:npm/lib@1.0.0")
    for kind, release in (("pypi", "locked@2"), ("pypi", "listed@2"), ("npm", "lib@2.0.0")):
        refusal = site.fetch(f"pkg:{kind}/{release}", code=3).stdout
        assert f"keel up --upstream-names '{kind}:vendor=NAMES'" in refusal
    for name in ("listed", "admitted", "unhashed"):
        eventually(lambda name=name: is_undecided(site, name))
        assert site.fetch(f"pkg:pypi/{name}@2", code=3)
    with_vendor(site, team, *(f"--upstream-names={it}:vendor=tensors" for it in ("pypi", "npm")))
    site.fetch("pkg:pypi/locked@2", "pkg:npm/lib@2.0.0")
    for name in ("listed", "admitted", "unhashed"):
        eventually(lambda name=name: versions(site, name) == ["1", "2"])
        assert (
            site.python("pip", "-i", f"{team.url}/simple", name) / f"{name}-1.dist-info"
        ).is_dir()
        assert versions(site, name) == ["1", "2"]


def test_the_first_request_already_compares_a_vendors_copy(make_site, team):
    site = make_site(refresh=3600)
    for name in (names := [f"first{it}" for it in range(5)]):
        old_copy(site, team, name)
    with_vendor(site, team)
    assert all(is_undecided(site, it) for it in names)


def test_a_stranger_gets_no_name_by_copying_its_files(make_site, team):
    site = make_site(refresh=3600)
    public = site.upstream
    old_copy(site, team, "some")
    team.add_python("some", "1.1")
    old_copy(site, team, "later")
    for file in public.pypi["later"].values():
        file["upload-time"] = "2024-01-01T00:00:00Z"
    old_copy(site, team, "earlier")
    with_vendor(site, team)
    for name in ("some", "later", "earlier"):
        site.fetch(f"pkg:pypi/{name}@1")
        site.fetch(f"pkg:pypi/{name}@2", code=3)
        site.warns(f"pkg:pypi/{name} comes from the upstream vendor")


def test_a_vendors_build_is_not_given_in_the_public_indexs_name_until_it_is_said_to_be(
    make_site, team
):
    site = make_site(refresh=3600)
    for version in ("2.0", "3.0"):
        site.upstream.add_python("tensors", version)
    team.add_python("tensors", "2.0+cpu")
    with_vendor(site, team)
    eventually(lambda: is_undecided(site, "tensors"))
    public, vendor = (f"{it.url}/simple" for it in (site.upstream, team))
    site.python("pip", "-i", public, "tensors", code=3)
    assert (site.python("pip", "-i", vendor, "tensors") / "tensors-2.0+cpu.dist-info").is_dir()
    with_vendor(site, team, "--upstream-names=pypi:vendor=tensors")
    assert (site.python("pip", "-i", public, "tensors") / "tensors-2.0+cpu.dist-info").is_dir()


def test_a_locked_public_release_is_not_called_absent_for_a_vendors_copy(make_site, team):
    site = make_site(refresh=3600)
    site.upstream.twists["/npm/-/all"] = lambda _: Said(404)  # like the public registry
    dist = [site.upstream.add_npm("lib", it) for it in ("1.0.0", "2.0.0")][1]["dist"]
    team.add_npm("lib", "1.0.0")
    old_copy(site, team, "certs")
    with_vendor(site, team)
    project, folder = {"dependencies": {"lib": "2.0.0"}}, site.folder()
    locked = {"version": "2.0.0", "integrity": dist["integrity"], "resolved": dist["tarball"]}
    lock = {"lockfileVersion": 3, "packages": {"": project, "node_modules/lib": locked}}
    (folder / "package.json").write_text(json.dumps(project))
    (folder / "package-lock.json").write_text(json.dumps(lock))
    (folder / ".npmrc").write_text(f"registry={site.upstream.url}/npm/\n")
    said = site.npm(folder, "ci", code=None).output
    assert "--upstream-names" in said and not (folder / "node_modules/lib").exists()
    env = {"PATH": js_path(site.cluster.base / "js"), "HOME": str(folder)}
    assert "--upstream-names" in site.keel("install", cwd=folder, env=env, code=3).output
    site.upstream.twists[".*"] = lambda _: Said(503)
    site.fetch("pkg:pypi/certs@2", code=6)
    del site.upstream.twists[".*"]
    site.fetch("pkg:pypi/certs@2", code=3)
    with_vendor(site, team, *(f"--upstream-names={it}:vendor=tensors" for it in ("pypi", "npm")))
    site.fetch("pkg:pypi/certs@2")
    site.keel("install", cwd=folder, env=env)
    site.npm(folder, "ci")


def test_a_named_upstream_that_is_the_default_index_is_no_placeholder(make_site, team):
    site = make_site(refresh=3600)
    team.add_npm("acme-lib"), site.upstream.add_npm("acme-new")
    with_vendor(site, team)
    assert install_by_default(site, team, "acme-lib", "desk")[1]
    assert not install_by_default(site, team, "acme-new", "desk", code=None)[1]


def test_a_redirect_to_another_upstream_gives_no_project_away(make_site, team):
    site = make_site()
    site.upstream.add_python("acme-lib", "99")
    team.add_python("acme-lib", "1"), team.add_python("acme-other", "1")
    with_vendor(site, team, "--upstream-names=pypi:vendor=acme-*")
    site.fetch("pkg:pypi/acme-lib@1", "pkg:pypi/acme-other@1")
    assert versions(site, "acme-lib") == ["1"]
    redirect = Said(303, headers={"Location": f"{site.upstream.url}/simple/acme-lib/"})
    team.twists["/simple/acme-lib/"] = lambda _: redirect
    team.after("/simple/acme-lib/", 4)
    assert versions(site, "acme-lib") == ["1"] and not site.upstream.hits["/simple/acme-lib/"]
    site.fetch("pkg:pypi/acme-lib@99", code=5)
    site.warns("it redirects acme-lib to another upstream")


@pytest.mark.parametrize("names", [Said(404), Said(body=b"{}")], ids=["no list", "empty list"])
def test_a_new_registry_with_a_wrong_login_passes_no_name_on(make_site, team, names):
    site = make_site(refresh=3600)
    site.upstream.add_npm("billing", files={"theirs": ""})
    team.add_npm("billing")
    team.twists = {"/npm/[^-].*": lambda _: Said(404), "/npm/-/all": lambda _: names}
    with_vendor(site, team, login="ci:wrong@")
    site.fetch("pkg:npm/billing@1.0.0", code=6)
    team.twists.clear()
    assert [*site.fetch("pkg:npm/billing@1.0.0").files.values()] == [*team.files.values()]


def test_a_new_registry_that_answers_only_its_ping_passes_no_name_on(make_site, team):
    site = make_site(refresh=3600)
    site.upstream.add_npm("billing", files={"theirs": ""}), site.upstream.add_npm("lib")
    team.add_npm("billing")
    team.twists = {"/npm/[^-].*": lambda _: Said(404), "/npm/-/all": lambda _: Said(404)}
    with_vendor(site, team)
    site.fetch("pkg:npm/billing@1.0.0", code=6)
    del team.twists["/npm/[^-].*"]
    assert [*site.fetch("pkg:npm/billing@1.0.0").files.values()] == [*team.files.values()]
    site.fetch("pkg:npm/lib@1.0.0")


def test_a_new_registry_with_only_a_search_passes_names_on_once_a_result_answers(make_site, team):
    site = make_site(refresh=3600)
    site.upstream.add_npm("lib"), site.upstream.add_npm("billing", files={"theirs": ""})
    team.add_npm("billing")
    found = as_json({"objects": [{"package": {"name": "billing"}}]})
    team.twists = {"/npm/-/v1/search.*": lambda _: found, "/npm/-/all": lambda _: Said(404)}
    team.twists["/npm/[^-].*"] = lambda _: Said(404)
    with_vendor(site, team)
    site.fetch("pkg:npm/billing@1.0.0", code=6)
    del team.twists["/npm/[^-].*"]
    site.fetch("pkg:npm/lib@1.0.0")


def test_an_empty_registry_passes_names_on_by_its_own_list_or_the_operators(make_site, team):
    site = make_site(refresh=3600)
    site.upstream.add_npm("lib"), site.upstream.add_npm("other")
    with_vendor(site, team)
    site.fetch("pkg:npm/lib@1.0.0")
    team.twists["/npm/-/all"] = lambda _: Said(404)
    assert "--upstream-names 'npm:vendor=NAMES'" in site.fetch("pkg:npm/other@1.0.0", code=6).stdout
    with_vendor(site, team, "--upstream-names=npm:vendor=@acme/*")
    site.fetch("pkg:npm/other@1.0.0")


def test_the_default_upstream_hears_of_no_private_name(make_site, team):
    site = make_site(refresh=3600)
    site.upstream.twists["/npm/-/all"] = lambda _: Said(404)  # like the public registry
    old_copy(site, team, "guarded")
    team.add_npm("secret")
    with_vendor(site, team)
    assert site.agent.get("/npm/secret").status == 200
    site.fetch("pkg:npm/secret@2.0.0", code=5)
    with_vendor(site, team, login="ci:token@")
    assert versions(site, "guarded") == ["1"]
    assert not site.upstream.hits["/npm/secret"] and not site.upstream.hits["/simple/guarded/"]


@pytest.mark.option("up --upstream-names")
def test_an_upstream_is_asked_about_its_names_alone_and_no_other_is(make_site, team):
    site = make_site(refresh=3600)
    public, folder = site.upstream, site.cluster.folder
    for name in ("tensors", "gpu-blas", "gpu-lacking", "webkit"):
        public.add_python(name, "99")
    for name in ("tensors", "gpu-blas", "webkit"):
        team.add_python(name, "1")
    old_copy(site, team, "taken")
    team.add_python("taken", "1+ours")
    with_vendor(site, team)
    site.fetch("pkg:pypi/taken@1")
    with_vendor(site, team, "--upstream-names=pypi:vendor=Tensors, gpu_*")
    site.fetch("pkg:pypi/tensors@1", "pkg:pypi/gpu-blas@1", "pkg:pypi/webkit@99")
    site.fetch("pkg:pypi/gpu-lacking@99", code=5)
    assert not team.hits["/simple/webkit/"]
    assert not any("tensors" in it or "gpu" in it for it in public.hits)
    site.fetch("pkg:pypi/taken@2", "pkg:pypi/taken@1")
    team.twists[".*"] = lambda _: Said(503)
    public.add_python("newcomer")
    site.fetch("pkg:pypi/newcomer@1.0")
    for bad in ("pypi:other=a", "pypi=a", "pypi:vendor=a*b", "pypi:vendor"):
        said = site.keel("up", "--dir", folder, f"--upstream-names={bad}", code=2).output
        assert "upstream-names" in said
    site.keel("up", "--dir", folder, "--remove-upstream=pypi:vendor")
    assert not site.cluster.node_config("intake-0").intake.upstream_names


def test_a_name_that_came_from_the_default_upstream_follows_a_new_list(make_site, team):
    site = make_site(refresh=3600)
    for name in ("acme-listed", "acme-admitted", "acme-lacking"):
        for version in ("98", "99"):
            site.upstream.add_python(name, version)
        site.listing(name)
    site.fetch("pkg:pypi/acme-admitted@98")
    for name in ("acme-listed", "acme-admitted"):
        team.add_python(name, "1")
    with_vendor(site, team, "--upstream-names=pypi:vendor=acme-*")
    for name in ("acme-listed", "acme-admitted", "acme-lacking"):
        site.fetch(f"pkg:pypi/{name}@99", code=5)
    site.fetch("pkg:pypi/acme-listed@1")
    site.warns("pkg:pypi/acme-admitted is among the names of the upstream vendor")


@pytest.mark.parametrize("way", ["for all it lacks", "for one name", "to a login", "for all"])
def test_a_403_is_an_absence_only_where_it_can_mean_nothing_else(make_site, team, way):
    site = make_site(refresh=3600)
    site.upstream.add_python("webkit")
    team.add_python("tensors")
    pattern = "/simple/webkit/" if way == "for one name" else ".*"
    team.twists[pattern] = lambda it: Said(403) if it.status == 404 or way == "for all" else it
    with_vendor(site, team, login="ci:token@" * (way == "to a login"))
    site.fetch("pkg:pypi/webkit@1.0", code=0 if way == "for all it lacks" else 6)


def test_a_project_that_its_upstream_has_come_to_redirect_is_undecided(make_site, team):
    site = make_site()
    old_copy(site, team, "lib")
    with_vendor(site, team, login="ci:token@")
    site.fetch("pkg:pypi/lib@1")
    assert versions(site, "lib") == ["1"]
    redirect = Said(303, headers={"Location": f"{site.upstream.url}/simple/lib/"})
    team.twists["/simple/lib/"] = lambda _: redirect
    site.warns("it redirects lib")
    site.python("pip", "-i", f"{team.url}/simple", "lib", code=3)
    assert "--upstream-names" in site.fetch("pkg:pypi/lib@2", code=3).stdout
    with_vendor(site, team, "--upstream-names=pypi:vendor=acme-*")
    site.fetch("pkg:pypi/lib@2")


def test_a_vendors_build_is_not_listed_as_public_without_a_comparison(make_site, team):
    site = make_site(refresh=3600)
    for version in ("2.0", "3.0"):
        site.upstream.add_python("tensors", version)
    team.add_python("tensors", "2.0+cpu"), team.add_python("own")
    site.upstream.twists["/simple/(tensors/)?$"] = lambda _: Said(503)
    with_vendor(site, team)

    def status(name, index=site.upstream):
        return site.agent.get(f"{index.url}/simple/{name}/", Accept="text/html").status

    assert status("tensors", team) == 200
    assert status("tensors") == 503
    site.upstream.twists.clear()
    eventually(lambda: is_undecided(site, "tensors"))
    eventually(lambda: status("own") == 200)
    site.fetch("pkg:pypi/tensors@2.0%2Bcpu")
    site.cluster.kill("intake-0")
    assert status("tensors") in (403, 503)
    own = site.python("pip", "-i", f"{team.url}/simple", "tensors")
    assert (own / "tensors-2.0+cpu.dist-info").is_dir()


def test_a_maven_group_with_slashes_is_no_name(make_site, team):
    site = make_site()
    up = "up", "--dir", site.cluster.folder, f"--upstream=maven:team={team.url}/maven"
    assert "com.acme" in site.keel(*up, "--upstream-names=maven:team=com/acme", code=2).output
    site.keel(*up, "--upstream-names=maven:team=com.acme:lib,junit/junit")


def test_what_was_never_compared_is_not_listed_as_public_while_intake_is_down(
    make_site, team, tmp_path
):
    site = make_site(refresh=3600)
    for version in ("2.0", "3.0"):
        site.upstream.add_python("tensors", version)
    team.add_python("tensors", "2.0+cpu"), team.add_python("own")

    def status(name, index=site.upstream):
        return site.agent.get(f"{index.url}/simple/{name}/", Accept="text/html").status

    with running_upstream(tmp_path / "corp") as corp:
        corp.add_python("named")
        options = f"--upstream=pypi:corp={corp.url}/simple", "--upstream-names=pypi:corp=named"
        with_vendor(site, team, *options)
        assert status("tensors", team) == status("named", corp) == 200
        eventually(lambda: status("own") == 200)
        site.fetch("pkg:pypi/tensors@2.0%2Bcpu", "pkg:pypi/own@1.0", "pkg:pypi/named@1.0")
        site.cluster.kill("intake-0")
    assert status("tensors", team) == status("own") == status("named") == 200
    assert status("tensors") == 503
